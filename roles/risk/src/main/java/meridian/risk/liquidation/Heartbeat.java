package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells the core how recent a state this replica can see. It takes the same way as a liquidation, through a certified look and
 * into the sequence, so whatever stops the one stops the other.
 */
public final class Heartbeat {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Proposer proposer;
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + RiskAliveEncoder.BLOCK_LENGTH]);
    private final RiskAliveEncoder alive =
            new RiskAliveEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private long dueNanos;
    private boolean looking;

    public Heartbeat(Proposer proposer, long nowNanos) {
        this.proposer = proposer;
        dueNanos = nowNanos;
    }

    public void poll(long nowNanos) {
        if (!looking && nowNanos - dueNanos >= 0 && proposer.hasRoom()) {
            dueNanos = nowNanos + INTERVAL_NANOS;
            looking = true;
            proposer.ask(Core::timeNanos, this::send);
        }
    }

    private void send(long seenNanos) {
        looking = false;
        alive.seenTime(seenNanos);
        proposer.propose(message);
    }
}
