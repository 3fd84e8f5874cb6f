package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells the core how recent a state this replica has searched for distress. It comes from the same looks as a liquidation, and
 * takes the same way into the sequence, so whatever stops the one stops the other. It also tells the other risk replicas who has the {@link Lead}.
 */
public final class Heartbeat {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** A leader speaks only when it has news, so one whose core has stopped loses the lead. */
    private static final long LEADING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Proposer proposer;
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + RiskAliveEncoder.BLOCK_LENGTH]);
    private final RiskAliveEncoder alive =
            new RiskAliveEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final Liquidator liquidator;
    private long sentNanos;
    private long toldStateNanos;
    private boolean toldLeads;

    public Heartbeat(Proposer proposer, Liquidator liquidator, long nowNanos) {
        this.proposer = proposer;
        this.liquidator = liquidator;
        sentNanos = nowNanos - INTERVAL_NANOS;
    }

    public void poll(long nowNanos) {
        boolean hasNews = (liquidator.leads() || toldLeads) && liquidator.stateNanos() != toldStateNanos;
        boolean isDue = nowNanos - sentNanos >= (hasNews ? LEADING_INTERVAL_NANOS : INTERVAL_NANOS);
        boolean takesTheLead = liquidator.leads() && !toldLeads; // Others may be doing so too.
        if ((isDue || takesTheLead) && liquidator.seenNanos() != 0 && proposer.hasRoom()) {
            sentNanos = nowNanos;
            toldStateNanos = liquidator.stateNanos();
            toldLeads = liquidator.leads();
            alive.seenTime(liquidator.seenNanos()).stateTime(toldStateNanos).leads(toldLeads ? Flag.Yes : Flag.No);
            proposer.propose(message);
        }
    }
}
