package meridian.reference.model;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetLeverageDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Section 13, "Requests that act once". */
final class Nonces {
    private static final int CARGO = OnceDecoder.BLOCK_LENGTH;
    private static final Set<Integer> NO_CARGO = Set.of(0, OnceDecoder.TEMPLATE_ID, FixRequestDecoder.TEMPLATE_ID);

    /** @param what a nonce, or the terms of a request that was rejected */
    private record Spent(int sessionId, Object what) {}

    private final Venue venue;
    private final Map<Spent, Long> queue = new LinkedHashMap<>();
    private final Map<Integer, Long> horizons = new HashMap<>();
    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[1 << 17]);

    /** The time by which the request that was opened last is old, or null if it was no {@code Once}. */
    Long judgedMillis;

    /** Of the request that was opened last. Null if it has no terms, or is a replay. */
    private Spent terms;

    private long madeAt;

    Nonces(Venue venue) {
        this.venue = venue;
    }

    /** For every request. Returns whether it is a replay, and points the payload at the cargo, if that is to be the request. */
    boolean open(Session session, Payload payload) {
        judgedMillis = null;
        if (!payload.isWhole(OnceDecoder.TEMPLATE_ID, OnceDecoder.BLOCK_LENGTH)
                || session.kind != SessionKind.Trader
                || session.readOnly
                || venue.finalVersion < 4) {
            return false;
        }
        OnceDecoder once = payload.read(new OnceDecoder());
        madeAt = once.madeAt();
        judgedMillis = judgedMillis(madeAt, venue);
        Spent nonce = new Spent(session.id, once.nonce());
        boolean replay = madeAt <= horizons.getOrDefault(session.id, 0L) || queue.containsKey(nonce);
        if (!replay) {
            join(nonce);
        }
        int cargoLength = payload.blockLength() - CARGO;
        payload.copyBlockTo(bytes);
        int template = bytes.getShort(CARGO + MessageHeaderDecoder.templateIdEncodingOffset());
        if (cargoLength >= 16 && !NO_CARGO.contains(template)) {
            payload.wrap(bytes, CARGO, cargoLength, venue.version);
        }
        String text = replay || venue.version < 7 ? null : termsOf(payload);
        if (text != null && queue.getOrDefault(new Spent(session.id, text), Long.MIN_VALUE) > madeAt) {
            venue.count(Case.EARLIER_COPY_OF_REJECTED_TERMS);
            return true;
        }
        terms = text == null ? null : new Spent(session.id, text);
        return replay;
    }

    /** For every request. */
    void afterRequest(boolean rejected) {
        if (rejected
                && terms != null
                && queue.computeIfPresent(terms, (same, other) -> Math.max(other, madeAt)) == null) {
            join(terms);
        }
        terms = null;
    }

    /** The time by which a {@code Once} is old. */
    static long judgedMillis(long madeAt, Venue venue) {
        long nowMillis = venue.nowNanos / 1_000_000;
        return 2 * Math.min(Math.max(madeAt, 0), nowMillis) - nowMillis;
    }

    private void join(Spent spent) {
        queue.put(spent, madeAt);
        if (queue.size() > venue.memory.room() / 8_192) {
            Spent first = queue.keySet().iterator().next();
            horizons.merge(first.sessionId, queue.remove(first), Math::max);
            venue.count(Case.NONCE_FORGOTTEN);
        }
    }

    /** Null if the cargo has none. */
    private String termsOf(Payload cargo) {
        if (cargo.isWhole(ReplaceAccountOrderDecoder.TEMPLATE_ID, ReplaceAccountOrderDecoder.BLOCK_LENGTH)) {
            return fields(
                    cargo,
                    ReplaceAccountOrderDecoder.orderRefEncodingOffset(),
                    ReplaceAccountOrderDecoder.BLOCK_LENGTH);
        }
        if (cargo.isWhole(CancelAccountOrderDecoder.TEMPLATE_ID, CancelAccountOrderDecoder.BLOCK_LENGTH)) {
            return fields(
                    cargo, CancelAccountOrderDecoder.orderRefEncodingOffset(), CancelAccountOrderDecoder.BLOCK_LENGTH);
        }
        if (cargo.isWhole(SetLeverageDecoder.TEMPLATE_ID, SetLeverageDecoder.BLOCK_LENGTH)) {
            return fields(cargo, SetLeverageDecoder.leverageEncodingOffset(), SetLeverageDecoder.BLOCK_LENGTH);
        }
        boolean isStopOfPosition = cargo.isWhole(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.BLOCK_LENGTH)
                && cargo.read(new ExtendedOrderDecoder()).attachTo() == Attachment.Position;
        return isStopOfPosition
                ? fields(cargo, ExtendedOrderDecoder.instrumentIdEncodingOffset(), ExtendedOrderDecoder.BLOCK_LENGTH)
                : null;
    }

    private String fields(Payload cargo, int from, int to) {
        int block = CARGO + MessageHeaderDecoder.ENCODED_LENGTH;
        return cargo.template() + " " + HexFormat.of().formatHex(bytes.byteArray(), block + from, block + to);
    }

    Rejection rejectionOfReplay(Session session, Payload request) {
        Order taker = request.isWhole(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.attachToEncodingOffset())
                ? venue.tags.takerOf(session.account, Tags.text(request.read(new ExtendedOrderDecoder())::tag))
                : null;
        return taker == null
                ? new Rejection(RejectReason.Replayed, 0)
                : new Rejection(RejectReason.Replayed, taker.id, taker.session.id, taker.ref);
    }
}
