package meridian.risk.liquidation;

import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.LiquidateDecoder;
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

    /** Shows proposals that are in the sequence after that number, though the core may not have come to them. It may leave any out. */
    default void preview(long afterSequence, Preview preview) {}

    @FunctionalInterface
    interface Preview {
        /** @param own whether this replica made it */
        void onProposal(long sequence, boolean own, DirectBuffer record, int offset);
    }

    static Proposer of(ReplicaContext replica, StreamPreview stream) {
        int ownId = replica.node().config().id();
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
                return !replica.node().standsBy() && routes.hasRoom();
            }

            @Override
            public void propose(DirectBuffer message) {
                routes.send(message);
            }

            @Override
            public void preview(long afterSequence, Preview preview) {
                stream.read(afterSequence, (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                    if (kind == RecordKind.SERVICE
                            && length >= Envelope.HEADER_BYTES + LiquidateDecoder.lineEncodingOffset()
                            && Envelope.templateId(payload, offset) == LiquidateDecoder.TEMPLATE_ID) {
                        preview.onProposal(sequence, writerId == ownId, payload, offset);
                    }
                });
            }
        };
    }
}
