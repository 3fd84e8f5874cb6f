package meridian.operator.cli.venue;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.client.query.SessionTerms;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.protocol.StaffRole;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "set-roles", description = "Limit what another operator's session may do, or show its roles.")
public final class SetRolesCommand extends OperatorCommand {
    static final Map<RejectReason, String> EXPLANATIONS = Map.of(
            RejectReason.FeatureNotActive, "roles need cluster version 4 to be final; see 'meridian cluster-version'",
            RejectReason.UnknownSession, "only an operator's session has roles",
            RejectReason.InvalidField, "a session cannot change its own roles");

    @Parameters(index = "0", paramLabel = "SESSION", description = "An operator's session.")
    private int staffSessionId;

    @Parameters(
            index = "1..*",
            split = ",",
            paramLabel = "ROLE",
            description = "Any of custody, markets, members, supervision and platform.")
    private Set<StaffRole> roles = EnumSet.noneOf(StaffRole.class);

    @Option(names = "--administrator", description = "Let it do everything.")
    private boolean administrator;

    @Override
    public Integer call() {
        if (administrator && !roles.isEmpty()) {
            throw new OperatorException("give either roles or --administrator");
        }
        if (administrator || !roles.isEmpty()) {
            return request(describe(roles), operator -> operator.setRoles(staffSessionId, roles), EXPLANATIONS);
        }
        long now = venue().presentSequence();
        SessionTerms session = venue().query(client -> client.atLeast(now).sessionTerms(staffSessionId));
        if (session.kind() != SessionKind.Operator) {
            throw new OperatorException(EXPLANATIONS.get(RejectReason.UnknownSession));
        }
        out().println(describe(session.roles()) + ".");
        return 0;
    }

    private String describe(Set<StaffRole> held) {
        String names = held.stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
        return "Session " + staffSessionId + (held.isEmpty() ? " is an administrator" : " is limited to " + names);
    }
}
