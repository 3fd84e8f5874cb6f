package meridian.operator.cli.venue;

import java.util.Map;
import meridian.operator.cli.OperatorCommand;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "disable-session",
        description = "Cancel a session's orders, end its connections and refuse its logins.")
public final class DisableSessionCommand extends OperatorCommand {
    @Parameters(paramLabel = "SESSION", description = "Any but your own.")
    private int disabledSessionId;

    @Option(names = "--undo", description = "Let it log in again.")
    private boolean undo;

    @Override
    public Integer call() {
        return request(
                "Session " + disabledSessionId + (undo ? " is enabled" : " is disabled"),
                operator -> operator.disableSession(disabledSessionId, !undo),
                Map.of(RejectReason.InvalidField, "an operator cannot name her own session; give another with --as"));
    }
}
