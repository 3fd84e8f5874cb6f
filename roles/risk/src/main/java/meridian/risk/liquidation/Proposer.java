package meridian.risk.liquidation;

import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.protocol.RecordHandler;
import meridian.replica.ReplicaContext;
import meridian.stream.StreamPreview;
import org.agrona.DirectBuffer;

/** Where a {@link Liquidator} stands in the sequence, and how its proposals get into it. */
public interface Proposer {
    /** Whether the core is close behind the head of the sequence. */
    boolean current();

    /** As {@link ReplicaContext#ask}, except that the answer may come at once. */
    <T> void ask(Function<Core, T> look, Consumer<T> answer);

    boolean hasRoom();

    void propose(DirectBuffer message);

    /** Whether proposals go at no more than a small share of the usual pace. */
    default boolean isSlow() {
        return false;
    }

    /** The writer that its proposals have in the sequence. */
    default int nodeId() {
        return 0;
    }

    /** As {@link StreamPreview#read}. One that shows nothing costs only proposals that the core ignores. */
    default void preview(RecordHandler handler) {}

    static Proposer of(ReplicaContext replica, Consumer<RecordHandler> preview) {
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

            @Override
            public boolean isSlow() {
                return routes.detours();
            }

            @Override
            public int nodeId() {
                return replica.node().config().id();
            }

            @Override
            public void preview(RecordHandler handler) {
                preview.accept(handler);
            }
        };
    }
}
