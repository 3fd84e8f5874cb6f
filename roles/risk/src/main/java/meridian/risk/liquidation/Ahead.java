package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
import org.agrona.DirectBuffer;

/**
 * What lies in the sequence beyond the state that this replica has reached. However far behind it is, it knows
 * from this which accounts are being dealt with, who has the {@link Lead}, and how far the prices have gone.
 */
final class Ahead implements RecordHandler {
    /** Two heartbeats, and the half second after which a link counts as slow. */
    private static final long LONGEST_ECHO_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Proposer proposer;
    private final Holdings holdings;
    private final ComingPrices prices = new ComingPrices();
    private final IndexPriceDecoder report = new IndexPriceDecoder();
    private final Lead lead;
    private final LiquidateDecoder proposal = new LiquidateDecoder();
    private final RiskAliveDecoder heartbeat = new RiskAliveDecoder();
    /** By the ID of the pool. */
    private long[] proposedNanos = new long[0];

    private long newestNanos;

    private long nowNanos;
    private long stateNanos;
    // When one of its own heartbeats tells of a later state, it has read all that was sequenced before that moment.
    private long awaitedStateNanos;
    private long awaitedSinceNanos;
    private long readThroughNanos;

    Ahead(Proposer proposer, Holdings holdings, Lead lead, long nowNanos) {
        this.proposer = proposer;
        this.holdings = holdings;
        this.lead = lead;
        awaitedSinceNanos = readThroughNanos = nowNanos - LONGEST_ECHO_NANOS;
    }

    /** @param ofStateNanos the venue time of the replica's state */
    void read(long atNanos, long ofStateNanos) {
        nowNanos = atNanos;
        stateNanos = ofStateNanos;
        prices.onState(stateNanos);
        proposer.preview(this);
    }

    /** Whether it may by now be below half of its maintenance margin. Over a slow link, the newest prices are unknown too. */
    boolean mayBeUrgent(Distress distress) {
        return nowNanos - readThroughNanos >= LONGEST_ECHO_NANOS
                || distress.margin().isUrgentAfter(prices.mostLoss(holdings.positions(distress.accountId())));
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
        if (length < Envelope.HEADER_BYTES) {
            return;
        }
        int templateId = Envelope.templateId(payload, offset);
        int blockOffset = offset + Envelope.HEADER_BYTES;
        int blockLength = length - Envelope.HEADER_BYTES;
        if (kind == RecordKind.REQUEST) {
            if (templateId == IndexPriceDecoder.TEMPLATE_ID
                    && blockLength >= IndexPriceDecoder.observedAtEncodingOffset()) {
                report.wrap(payload, blockOffset, blockLength, IndexPriceDecoder.SCHEMA_VERSION);
                onReport(timeNanos);
            }
        } else if (kind == RecordKind.SERVICE) {
            if (templateId == LiquidateDecoder.TEMPLATE_ID && blockLength >= LiquidateDecoder.lineEncodingOffset()) {
                proposal.wrap(payload, blockOffset, blockLength, LiquidateDecoder.SCHEMA_VERSION);
                onProposal(timeNanos);
            } else if (templateId == RiskAliveDecoder.TEMPLATE_ID && blockLength >= RiskAliveDecoder.BLOCK_LENGTH) {
                heartbeat.wrap(payload, blockOffset, blockLength, RiskAliveDecoder.SCHEMA_VERSION);
                onHeartbeat(writerId, timeNanos);
            }
        }
    }

    private void onReport(long timeNanos) {
        if (report.instrumentId() > 0 && report.instrumentId() <= Core.MAX_INSTRUMENT_ID) {
            prices.onReport(report.instrumentId(), report.price(), timeNanos);
        }
    }

    private void onHeartbeat(int nodeId, long timeNanos) {
        lead.onHeartbeat(nodeId, timeNanos, heartbeat.stateTime(), heartbeat.leadsRaw() == Flag.Yes.value());
        if (nodeId == proposer.nodeId() && heartbeat.stateTime() > awaitedStateNanos) {
            readThroughNanos = awaitedSinceNanos;
            awaitedStateNanos = stateNanos;
            awaitedSinceNanos = nowNanos;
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
