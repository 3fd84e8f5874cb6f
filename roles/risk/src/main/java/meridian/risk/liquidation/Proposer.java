package meridian.risk.liquidation;

import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** Where a {@link Liquidator} stands in the sequence, and how its proposals get into it. */
public interface Proposer {
    /** Whether the core is close behind the head of the sequence. */
    boolean current();

    long certified();

    boolean hasRoom();

    void propose(DirectBuffer message);

    static Proposer of(ReplicaContext replica) {
        long maxPendingBytes = 16 * 1024;
        return new Proposer() {
            @Override
            public boolean current() {
                return replica.current();
            }

            @Override
            public long certified() {
                return replica.certified();
            }

            @Override
            public boolean hasRoom() {
                return replica.ingress().available() && replica.ingress().pendingBytes() < maxPendingBytes;
            }

            @Override
            public void propose(DirectBuffer message) {
                replica.ingress().service(message, 0, message.capacity());
            }
        };
    }
}
