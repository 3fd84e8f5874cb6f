package meridian.risk.liquidation;

import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** Where a {@link Liquidator} stands in the sequence, and how its proposals get into it. */
public interface Proposer {
    /** Whether the core is close behind the head of the sequence. */
    boolean current();

    /** As {@link ReplicaContext#ask}, except that the answer may come at once. */
    <T> void ask(Function<Core, T> look, Consumer<T> answer);

    boolean hasRoom();

    void propose(DirectBuffer message);

    static Proposer of(ReplicaContext replica) {
        Routes routes = new Routes(
                replica.ingress(), replica.patientIngress(), replica.node().clock());
        return new Proposer() {
            @Override
            public boolean current() {
                return replica.current() && !replica.seesLate();
            }

            @Override
            public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
                replica.ask(look, answer);
            }

            @Override
            public boolean hasRoom() {
                // A halted replica sees an old state, and would repeat the proposal that may have halted it.
                return !replica.node().standsBy() && replica.haltedAt() == 0 && routes.hasRoom();
            }

            @Override
            public void propose(DirectBuffer message) {
                routes.send(message);
            }
        };
    }
}
