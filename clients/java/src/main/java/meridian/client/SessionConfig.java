package meridian.client;

import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.Credential;
import meridian.protocol.TimelineName;

/**
 * Who logs in, and where.
 *
 * @param gateways all that may be used; each session tries them in an order of its own, which spreads the load
 * @param firstResponse the number of the first response wanted, or 0 to start at this login
 * @param network makes the network of a client that runs its own thread
 * @param timeline the one in which the responses before the first were received, or an empty text if that is unknown
 * @param timelineListener see {@link #onTimeline}
 */
public record SessionConfig(
        List<InetSocketAddress> gateways,
        int sessionId,
        String password,
        long firstResponse,
        Supplier<ClientNetwork> network,
        String timeline,
        Consumer<String> timelineListener) {
    private static final int MAX_SESSION_ID = 999_999;
    private static final int MAX_PASSWORD_LENGTH = 10;

    public SessionConfig {
        // A session keeps at most one connection at each, and tells them apart by address.
        gateways = List.copyOf(new LinkedHashSet<>(gateways));
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("a session needs at least one gateway");
        }
        if (sessionId < 1 || sessionId > MAX_SESSION_ID) {
            throw new IllegalArgumentException("session IDs run from 1 to " + MAX_SESSION_ID + ", not " + sessionId);
        }
        if (password.length() > MAX_PASSWORD_LENGTH) {
            throw new IllegalArgumentException("a password has at most " + MAX_PASSWORD_LENGTH + " characters");
        }
        Credential.requireCarriable(password);
        TimelineName.requireValid(timeline);
        if (firstResponse < 0) {
            throw new IllegalArgumentException("responses are numbered from 1");
        }
    }

    public SessionConfig(
            List<InetSocketAddress> gateways,
            int sessionId,
            String password,
            long firstResponse,
            Supplier<ClientNetwork> network) {
        this(gateways, sessionId, password, firstResponse, network, "", timeline -> {});
    }

    public SessionConfig(List<InetSocketAddress> gateways, int sessionId, String password) {
        this(gateways, sessionId, password, 0, NettyClientNetwork::new);
    }

    /** For a program that has restarted and wants every response since the last one that it handled. */
    public SessionConfig resumingFrom(long responseNumber) {
        return resumingFrom(responseNumber, "");
    }

    /** The same with the timeline that it was last told of. The venue can then always tell whether it has lost any of them. */
    public SessionConfig resumingFrom(long responseNumber, String lastTimeline) {
        return new SessionConfig(
                gateways, sessionId, password, responseNumber, network, lastTimeline, timelineListener);
    }

    /** The listener is told of each new timeline before its first response, on the same thread. Keep it with their number. */
    public SessionConfig onTimeline(Consumer<String> listener) {
        return new SessionConfig(gateways, sessionId, password, firstResponse, network, timeline, listener);
    }

    /**
     * For a client whose requests rest on what it has read in that timeline. It fails with a {@link SessionException} in any other, before
     * it sends or resends anything there. Every timeline will do for {@link TimelineName#NONE}.
     */
    public SessionConfig onlyIn(long timelineName) {
        return onTimeline(name -> {
            if (timelineName != TimelineName.NONE && TimelineName.parse(name) != timelineName) {
                throw SessionException.inAnotherTimeline(sessionId);
            }
            timelineListener.accept(name);
        });
    }

    /** For example, a network that speaks TLS. */
    public SessionConfig over(Supplier<ClientNetwork> newNetwork) {
        return new SessionConfig(gateways, sessionId, password, firstResponse, newNetwork, timeline, timelineListener);
    }

    /** Leaves out the password. */
    @Override
    public String toString() {
        return "session " + sessionId + " at " + gateways;
    }
}
