package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.query.GuestQueries;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.SharedQueries;
import meridian.client.shared.DutyLoop;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;

/** Its thread keeps asking the ports for queries, so that no key has to wait to find out that they are silent. Any thread may read it. */
final class QueryPorts implements Runnable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private final WebSettings.Login login;
    private volatile long answeredNanos = System.nanoTime();

    QueryPorts(WebSettings.Login login) {
        this.login = login;
    }

    @Override
    public void run() {
        if (login.queries().isEmpty()) {
            return;
        }
        try (ClientNetwork network = login.networks().get();
                QueryClient venue =
                        new QueryClient(network, Clock.SYSTEM, login.queries(), login.sessionId(), login.password())) {
            for (; !Thread.currentThread().isInterrupted(); network.poll(venue.idleNanos())) {
                if (System.nanoTime() - answeredNanos >= INTERVAL_NANOS) {
                    venue.sessionKind(login.sessionId());
                    answeredNanos = System.nanoTime();
                }
                venue.doWork(System.nanoTime());
            }
        } catch (QueryException unanswered) {
            // They count as silent until the next run has an answer.
        }
    }

    /** Keys ask the ports for market data only while these are silent. */
    GuestQueries.Route route(DutyLoop thread) {
        SharedQueries feeds = share(thread, login.feeds());
        SharedQueries queries = login.queries().isEmpty() ? feeds : share(thread, login.queries());
        return new GuestQueries.Route(() -> areSilent() ? feeds : queries, login.networks()::get);
    }

    /** Each has a connection of its own. They are the ports for market data, which take logins while no risk replica runs. */
    AuthWitnesses witnesses(DutyLoop thread, boolean takesKeys) {
        List<InetSocketAddress> ports = takesKeys ? login.feeds() : List.of();
        return new AuthWitnesses(
                ports.stream()
                        .<AuthWitnesses.Port>map(port -> share(thread, List.of(port))::wasUsedByAnother)
                        .toList(),
                CompletableFuture.delayedExecutor(AuthWitnesses.PROMPT_NANOS, TimeUnit.NANOSECONDS, Runnable::run));
    }

    private SharedQueries share(DutyLoop thread, List<InetSocketAddress> frontEnds) {
        return thread.start(turn -> new SharedQueries(
                thread.network(), Clock.SYSTEM, frontEnds, login.sessionId(), login.password(), turn));
    }

    /** As they are while no risk replica runs. */
    private boolean areSilent() {
        return System.nanoTime() - answeredNanos > SILENCE_NANOS;
    }
}
