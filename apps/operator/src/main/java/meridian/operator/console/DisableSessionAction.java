package meridian.operator.console;

import java.time.Duration;
import java.util.Map;
import meridian.client.OperatorClient;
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
record DisableSessionAction(ClusterConfig cluster) implements Admin.Action {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Override
    public Object perform(Map<String, String> parameters) {
        int sessionId = Integer.parseInt(required(parameters, "session"));
        boolean disabled = !"false".equals(parameters.get("disabled"));
        SessionConfig login = new SessionConfig(
                        cluster.serviceAddresses(NodeRole.GATEWAY),
                        Integer.parseInt(required(parameters, "as")),
                        required(parameters, PASSWORD))
                .over(() -> new NettyNetwork(ClusterTls.forClient(cluster)));
        try (OperatorClient operator = OperatorClient.connect(login, PATIENCE)) {
            long sequence =
                    Venue.outcome(operator.disableSession(sessionId, disabled)).sequence();
            return Map.of("session", sessionId, "disabled", disabled, "sequence", sequence);
        }
    }

    private static String required(Map<String, String> parameters, String name) {
        if (!parameters.containsKey(name)) {
            throw new OperatorException("'" + name + "' is missing");
        }
        return parameters.get(name);
    }
}
