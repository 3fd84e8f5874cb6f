package meridian.risk.liquidation;

import java.util.Arrays;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
import org.agrona.DirectBuffer;

/**
 * What the risk replicas have put into the sequence beyond the state that this one has reached. However far behind it is, it knows
 * from this which accounts are being dealt with, and who has the {@link Lead}.
 */
final class Ahead implements RecordHandler {
    private final Holdings holdings;
    private final Lead lead;
    private final LiquidateDecoder proposal = new LiquidateDecoder();
    private final RiskAliveDecoder heartbeat = new RiskAliveDecoder();
    /** By the ID of the pool. */
    private long[] proposedNanos = new long[0];

    private long newestNanos;

    Ahead(Holdings holdings, Lead lead) {
        this.holdings = holdings;
        this.lead = lead;
    }

    /** The venue time of the newest record. */
    long newestNanos() {
        return newestNanos;
    }

    /** The venue time of its newest proposal that may act, or 0. From any earlier state, another would have the wrong count. */
    long proposedNanos(int poolId) {
        return poolId < proposedNanos.length ? proposedNanos[poolId] : 0;
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        newestNanos = timeNanos;
        if (kind != RecordKind.SERVICE || length < Envelope.HEADER_BYTES) {
            return;
        }
        int templateId = Envelope.templateId(payload, offset);
        int blockOffset = offset + Envelope.HEADER_BYTES;
        int blockLength = length - Envelope.HEADER_BYTES;
        if (templateId == LiquidateDecoder.TEMPLATE_ID && blockLength >= LiquidateDecoder.lineEncodingOffset()) {
            proposal.wrap(payload, blockOffset, blockLength, LiquidateDecoder.SCHEMA_VERSION);
            onProposal(timeNanos);
        } else if (templateId == RiskAliveDecoder.TEMPLATE_ID && blockLength >= RiskAliveDecoder.BLOCK_LENGTH) {
            heartbeat.wrap(payload, blockOffset, blockLength, RiskAliveDecoder.SCHEMA_VERSION);
            lead.onHeartbeat(writerId, timeNanos, heartbeat.stateTime(), heartbeat.leadsRaw() == Flag.Yes.value());
        }
    }

    private void onProposal(long timeNanos) {
        int poolId = holdings.ids.find(proposal.accountId(), proposal.instrumentId());
        if (poolId > 0 && proposal.liquidationCount() >= holdings.liquidationCount(poolId)) {
            if (poolId >= proposedNanos.length) {
                proposedNanos = Arrays.copyOf(proposedNanos, 2 * Integer.highestOneBit(poolId));
            }
            proposedNanos[poolId] = timeNanos;
        }
    }
}
