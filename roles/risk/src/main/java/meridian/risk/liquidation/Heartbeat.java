package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells the core how recent a state this replica has searched for distress. It comes from the same looks as a liquidation, and
 * takes the same way into the sequence, so whatever stops the one stops the other.
 */
public final class Heartbeat {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Proposer proposer;
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + RiskAliveEncoder.BLOCK_LENGTH]);
    private final RiskAliveEncoder alive =
            new RiskAliveEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final Liquidator liquidator;
    private long dueNanos;

    public Heartbeat(Proposer proposer, Liquidator liquidator, long nowNanos) {
        this.proposer = proposer;
        this.liquidator = liquidator;
        dueNanos = nowNanos;
    }

    public void poll(long nowNanos) {
        if (nowNanos - dueNanos >= 0 && liquidator.seenNanos() != 0 && proposer.hasRoom()) {
            dueNanos = nowNanos + INTERVAL_NANOS;
            alive.seenTime(liquidator.seenNanos());
            proposer.propose(message);
        }
    }
}
