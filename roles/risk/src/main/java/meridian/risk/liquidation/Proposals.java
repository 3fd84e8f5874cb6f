package meridian.risk.liquidation;

import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes proposals. One with more counterparties than a message holds is sent as several, whose counts follow each other. */
final class Proposals {
    private static final long COUNT_BITS = 0xFFFF_FFFFL;

    private final Proposer proposer;
    private final PoolIds ids;
    private final AtomicLong sent;
    private final IntArrayList nobody = new IntArrayList();
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LiquidateEncoder.BLOCK_LENGTH]);
    private final UnsafeBuffer withoutLine =
            new UnsafeBuffer(message, 0, MessageHeaderEncoder.ENCODED_LENGTH + LiquidateEncoder.lineEncodingOffset());
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final LiquidateEncoder liquidate = new LiquidateEncoder().wrapAndApplyHeader(message, 0, header);

    /** @param sent counts the messages */
    Proposals(Proposer proposer, PoolIds ids, AtomicLong sent) {
        this.ids = ids;
        this.proposer = proposer;
        this.sent = sent;
    }

    /** On no book, unless it takes one to name the pool. */
    void send(int accountId, long liquidationCount) {
        send(accountId, ids.instrumentId(accountId), liquidationCount, nobody, null);
    }

    /**
     * Returns how many messages it took.
     *
     * @param ranking that which gave the names, or null
     */
    int send(int accountId, int instrumentId, long liquidationCount, IntArrayList names, Ranking ranking) {
        int messages = 0;
        for (int first = 0; first == 0 || first < names.size(); first += Ranking.NAMES_PER_MESSAGE) {
            liquidate
                    .accountId(ids.accountId(accountId))
                    .instrumentId((short) instrumentId)
                    .liquidationCount((liquidationCount + messages++) & COUNT_BITS);
            int joining = 0;
            for (int place = 0; place < Ranking.NAMES_PER_MESSAGE; place++) {
                int name = first + place < names.size() ? names.getInt(first + place) : 0;
                liquidate
                        .counterparties(place, ids.accountId(name))
                        .places(place, name > 0 ? ranking.placeOf(first + place) : 0);
                joining |= ranking != null && ranking.joinsLine(first + place) ? 1 << place : 0;
            }
            liquidate.line(ranking == null ? 0 : ranking.line()).joining(joining);
            header.blockLength(ranking == null ? LiquidateEncoder.lineEncodingOffset() : LiquidateEncoder.BLOCK_LENGTH);
            proposer.propose(ranking == null ? withoutLine : message);
        }
        sent.addAndGet(messages);
        return messages;
    }
}
