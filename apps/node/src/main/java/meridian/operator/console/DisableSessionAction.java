package meridian.operator.console;

import java.time.Duration;
import java.util.Map;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.client.SessionConfig;
import meridian.operator.OperatorException;
import meridian.operator.venue.Venue;
import meridian.platform.Admin;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;

/**
 * {@code disable-session?session=ID&disabled=true&as=OPERATOR}, with that operator's password. A node has no right of its own to
 * change the venue, so it logs in for her and makes the same request as the command line.
 */
record DisableSessionAction(ClusterConfig cluster, Admin admin) implements Admin.Action {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Override
    public Object perform(Map<String, String> parameters) {
        int sessionId = sessionIn(parameters, "session");
        boolean disabled = !"false".equals(parameters.get("disabled"));
        SessionConfig login = new SessionConfig(
                        cluster.serviceAddresses(NodeRole.GATEWAY),
                        sessionIn(parameters, "as"),
                        required(parameters, PASSWORD))
                .over(() -> new NettyNetwork(ClusterTls.forClient(cluster)));
        try (OperatorClient operator = OperatorClient.connect(login, PATIENCE)) {
            long sequence =
                    Venue.outcome(operator.disableSession(sessionId, disabled)).sequence();
            admin.event(disabled ? "session_disabled" : "session_enabled", sequence, "session " + sessionId);
            return Map.of("session", sessionId, "disabled", disabled, "sequence", sequence);
        } catch (RejectedException refusal) {
            throw new OperatorException(
                    switch (refusal.rejection().reason()) {
                        case UnknownSession -> "there is no session " + sessionId;
                        case NotPermitted ->
                            "session " + login.sessionId() + " may not do that to session " + sessionId;
                        default -> refusal.getMessage();
                    },
                    refusal);
        }
    }

    private static int sessionIn(Map<String, String> parameters, String name) {
        String text = required(parameters, name);
        if (!text.matches("[0-9]{1,9}")) {
            throw new OperatorException("'" + name + "' must be a session's number");
        }
        return Integer.parseInt(text);
    }

    private static String required(Map<String, String> parameters, String name) {
        if (!parameters.containsKey(name)) {
            throw new OperatorException("'" + name + "' is missing");
        }
        return parameters.get(name);
    }
}
