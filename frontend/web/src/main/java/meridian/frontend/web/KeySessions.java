package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.Response;
import meridian.client.shared.DutyLoop;
import meridian.client.shared.Timetable;
import meridian.platform.Clock;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends each key's requests under its own session, so the venue numbers, limits and admits them as any trader's. */
final class KeySessions {
    private final List<InetSocketAddress> gateways;

    KeySessions(List<InetSocketAddress> gateways) {
        this.gateways = gateways;
    }

    /**
     * For any thread. The result is the outcome, be it a rejection, or fails with a {@link Refusal}. A server's thread gets it on that
     * thread, which has the request in its cache.
     */
    CompletableFuture<Response> send(Key key, UnsafeBuffer request, long timeline, long receivedNanos) {
        return sendInARow(key, List.of(request), timeline, receivedNanos).get(0);
    }

    /** The same for requests between which no other of the key's may come. */
    List<CompletableFuture<Response>> sendInARow(
            Key key, List<UnsafeBuffer> requests, long timeline, long receivedNanos) {
        if (requests.isEmpty()) {
            return List.of();
        }
        List<CompletableFuture<Response>> outcomes = new ArrayList<>(requests.size());
        List<KeySession.Outcome> thens = new ArrayList<>(requests.size());
        ServerThread caller = ServerThread.current();
        while (outcomes.size() < requests.size()) {
            CompletableFuture<Response> outcome = new CompletableFuture<>();
            KeySession.Outcome complete = completing(outcome);
            outcomes.add(outcome);
            thens.add(
                    caller == null || caller == key.home()
                            ? complete
                            : (response, refusal) -> caller.execute(() -> complete.accept(response, refusal)));
        }
        Backlog backlog = key.home().backlog;
        long joinedNanos = backlog.join();
        // Even on that thread it joins the queue, or it could overtake a request that had to wait for a query.
        key.home().duties.execute(() -> {
            if (backlog.leave(joinedNanos, requests.get(requests.size() - 1))) {
                thens.forEach(then -> then.accept(null, Refusal.notCarriedOut()));
                return;
            }
            if (key.open == null) {
                key.open = new Open(key);
            }
            key.open.session.submit(requests, timeline, receivedNanos, thens);
            key.open.entry.attend();
        });
        return outcomes;
    }

    static KeySession.Outcome completing(CompletableFuture<Response> outcome) {
        return (response, refusal) -> {
            if (refusal == null) {
                outcome.complete(response);
            } else {
                outcome.completeExceptionally(refusal);
            }
        };
    }

    final class Open {
        final KeySession session;
        final Timetable.Entry entry;

        Open(Key key) {
            DutyLoop loop = key.home().duties;
            session = new KeySession(key, loop.network(), Clock.SYSTEM, gateways, this::attend, () -> forget(key));
            entry = loop.add(session);
        }

        private void forget(Key key) {
            key.open = null;
            entry.remove();
        }

        private void attend() {
            entry.attend();
        }
    }
}
