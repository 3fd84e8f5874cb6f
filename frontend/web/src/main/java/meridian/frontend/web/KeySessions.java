package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.client.Response;
import meridian.platform.Clock;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends each key's requests under its own session, so the venue numbers, limits and admits them as any trader's. */
final class KeySessions {
    private final VenueThread thread;
    private final List<InetSocketAddress> gateways;
    private final Map<Key, KeySession> sessions = new HashMap<>();

    KeySessions(VenueThread thread, List<InetSocketAddress> gateways) {
        this.thread = thread;
        this.gateways = gateways;
    }

    /** For any thread. The result is the outcome, be it a rejection, or fails with a {@link Refusal}. */
    CompletableFuture<Response> send(Key key, UnsafeBuffer request, long timeline, long receivedNanos) {
        CompletableFuture<Response> outcome = new CompletableFuture<>();
        thread.execute(() -> {
            KeySession session = sessions.computeIfAbsent(key, this::open);
            session.submit(request, timeline, receivedNanos, outcome);
            thread.attend(session);
        });
        return outcome;
    }

    private KeySession open(Key key) {
        return new KeySession(key, thread.network(), Clock.SYSTEM, gateways, () -> thread.remove(sessions.remove(key)));
    }
}
