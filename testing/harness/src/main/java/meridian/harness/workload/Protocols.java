package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

/**
 * A workload's {@code [protocols]} table: the shares of its sessions and requests that do not use the binary protocol.
 *
 * @param restSessions the share of the web's sessions that use REST, and not the WebSocket
 */
public record Protocols(
        double webSessions, double webRequests, double restSessions, double fixSessions, double fixRequests) {
    public static final Protocols NONE = new Protocols(0, 0, 0, 0, 0);

    public Protocols {
        require(
                webSessions >= 0 && fixSessions >= 0 && webSessions + fixSessions < 1,
                "web_sessions and fix_sessions must add up to between 0 and 1");
        require(
                webRequests >= 0 && fixRequests >= 0 && webRequests + fixRequests < 1,
                "web_requests and fix_requests must add up to between 0 and 1");
        require(restSessions >= 0 && restSessions <= 1, "rest_sessions must be from 0 to 1");
        require(
                (webSessions > 0 || webRequests == 0) && (fixSessions > 0 || fixRequests == 0),
                "a protocol with requests needs sessions");
    }
}
