package meridian.core;

import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.TagOutcome;
import meridian.core.wire.Breach;
import meridian.core.wire.Input;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.SetLeverageDecoder;

/** Spends the nonce of a {@code Once}, and leaves the request that it carries to {@link Requests}. */
final class OnceRequests {
    private final Input input;
    private final State state;
    private final Breach breach;
    private final OnceDecoder request;
    private final ExtendedOrderDecoder order;
    private final Tag tag = new Tag();
    private final TagOutcome taken = new TagOutcome();

    // Of the present request, if it has terms by which a copy can be known.
    private boolean hasTerms;
    private long terms;
    private long madeAt;

    OnceRequests(Input input, State state, Breach breach) {
        this.input = input;
        this.state = state;
        this.breach = breach;
        request = input.bind(new OnceDecoder()::wrap);
        order = input.bind(new ExtendedOrderDecoder()::wrap);
    }

    /** Returns false if it is a replay. Afterwards the input is the cargo, if it was sound and had one. */
    boolean open(Session session) {
        if (!input.isWhole(OnceDecoder.TEMPLATE_ID, OnceDecoder.BLOCK_LENGTH)
                || !session.mayTrade()
                || checkVersion() != null) {
            return true;
        }
        madeAt = request.madeAt();
        boolean isFresh = state.nonces.spend(session.id(), request.nonce(), madeAt);
        int cargo = input.cargoTemplateId();
        if (cargo != 0 && cargo != OnceDecoder.TEMPLATE_ID && cargo != FixRequestDecoder.TEMPLATE_ID) {
            input.unloadCargo();
        }
        hasTerms = isFresh && state.version.active() >= 7 && takeTerms();
        if (hasTerms && state.nonces.hasRejectionAfter(session.id(), terms, madeAt)) {
            hasTerms = false;
            return false;
        }
        return isFresh;
    }

    /** For the end of every request. A rejection must also hold for the copies that were made before it, and are still on their way. */
    void end(Session session, boolean isRejected) {
        if (hasTerms && isRejected) {
            state.nonces.noteRejection(session.id(), terms, madeAt);
        }
        hasTerms = false;
    }

    /** These requests have no tag of their own to take. */
    private boolean takeTerms() {
        return switch (input.templateId()) {
            case ReplaceAccountOrderDecoder.TEMPLATE_ID ->
                takeTerms(ReplaceAccountOrderDecoder.orderRefEncodingOffset(), ReplaceAccountOrderDecoder.BLOCK_LENGTH);
            case CancelAccountOrderDecoder.TEMPLATE_ID ->
                takeTerms(CancelAccountOrderDecoder.orderRefEncodingOffset(), CancelAccountOrderDecoder.BLOCK_LENGTH);
            case SetLeverageDecoder.TEMPLATE_ID ->
                takeTerms(SetLeverageDecoder.leverageEncodingOffset(), SetLeverageDecoder.BLOCK_LENGTH);
            case ExtendedOrderDecoder.TEMPLATE_ID ->
                order.attachTo() == Attachment.Position
                        && takeTerms(
                                ExtendedOrderDecoder.instrumentIdEncodingOffset(), ExtendedOrderDecoder.BLOCK_LENGTH);
            default -> false;
        };
    }

    private boolean takeTerms(int from, int blockLength) {
        terms = input.hash(from, blockLength);
        return input.isWhole(input.templateId(), blockLength);
    }

    /** Before it is opened. */
    long madeMillis() {
        return request.madeAt();
    }

    RejectReason checkVersion() {
        return state.version.finalised() < 4 ? RejectReason.FeatureNotActive : null;
    }

    /** Whoever has lost an order's outcome, and sends the same bytes again, is told which order they made. */
    RejectReason replayed(Session session) {
        if (!input.isWhole(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.attachToEncodingOffset())) {
            return RejectReason.Replayed;
        }
        order.getTag(tag.bytes, 0);
        return tag.pack() && state.tags.lookUp(session.account(), tag, taken)
                ? breach.naming(RejectReason.Replayed, taken)
                : RejectReason.Replayed;
    }
}
