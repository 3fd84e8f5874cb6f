package meridian.reference.model;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.agrona.concurrent.UnsafeBuffer;

/** Section 13, "Requests that act once". */
final class Nonces {
    private static final int CARGO = OnceDecoder.BLOCK_LENGTH;
    private static final Set<Integer> NO_CARGO = Set.of(0, OnceDecoder.TEMPLATE_ID, FixRequestDecoder.TEMPLATE_ID);

    private record Spent(int sessionId, long nonce) {}

    private final Venue venue;
    private final Map<Spent, Long> queue = new LinkedHashMap<>();
    private final Map<Integer, Long> horizons = new HashMap<>();
    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[1 << 17]);

    /** The time by which the request that was opened last is old, or null if it was no {@code Once}. */
    Long judgedMillis;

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
        long nowMillis = venue.nowNanos / 1_000_000;
        judgedMillis = 2 * Math.min(Math.max(once.madeAt(), 0), nowMillis) - nowMillis;
        boolean replay = once.madeAt() <= horizons.getOrDefault(session.id, 0L)
                || queue.putIfAbsent(new Spent(session.id, once.nonce()), once.madeAt()) != null;
        if (!replay && queue.size() > venue.memory.room() / 8_192) {
            Spent first = queue.keySet().iterator().next();
            horizons.merge(first.sessionId, queue.remove(first), Math::max);
            venue.count(Case.NONCE_FORGOTTEN);
        }
        int cargoLength = payload.blockLength() - CARGO;
        payload.copyBlockTo(bytes);
        int template = bytes.getShort(CARGO + MessageHeaderDecoder.templateIdEncodingOffset());
        if (cargoLength >= 16 && !NO_CARGO.contains(template)) {
            payload.wrap(bytes, CARGO, cargoLength, venue.version);
        }
        return replay;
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
