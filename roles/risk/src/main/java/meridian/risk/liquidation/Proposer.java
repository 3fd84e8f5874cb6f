package meridian.risk.liquidation;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.platform.Clock;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** Where a {@link Liquidator} stands in the sequence, and how its proposals get into it. */
public interface Proposer {
    /** Whether the core is close behind the head of the sequence. */
    boolean current();

    /** As {@link ReplicaContext#ask}, except that the answer may come at once. */
    <T> void ask(Function<Core, T> look, Consumer<T> answer);

    /** How much of the core's thread its looks have taken so far. */
    default long lookedNanos() {
        return 0;
    }

    boolean hasRoom();

    void propose(DirectBuffer message);

    static Proposer of(ReplicaContext replica) {
        Clock clock = replica.node().clock();
        Routes routes = new Routes(replica.ingress(), replica.patientIngress(), clock);
        AtomicLong lookedNanos = new AtomicLong();
        return new Proposer() {
            @Override
            public boolean current() {
                return replica.current() && !replica.seesLate();
            }

            @Override
            public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
                replica.ask(
                        core -> {
                            long startNanos = clock.nanoTime();
                            T seen = look.apply(core);
                            lookedNanos.addAndGet(clock.nanoTime() - startNanos);
                            return seen;
                        },
                        answer);
            }

            @Override
            public long lookedNanos() {
                return lookedNanos.get();
            }

            @Override
            public boolean hasRoom() {
                return routes.hasRoom();
            }

            @Override
            public void propose(DirectBuffer message) {
                routes.send(message);
            }
        };
    }
}
