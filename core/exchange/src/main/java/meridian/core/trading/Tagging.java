package meridian.core.trading;

import meridian.core.state.Footprint;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.TagMemory;
import meridian.core.state.TagOutcome;
import meridian.core.state.Tags;
import meridian.core.state.Version;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TriggerKind;

/** Checks a new order's tag, and gives it to the order once that has passed all its other checks. */
final class Tagging {
    private final Version version;
    private final Tags tags;
    private final TagMemory memory;
    private final Footprint footprint;
    private final Breach breach;
    private final Tag tag = new Tag();
    private final TagOutcome taken = new TagOutcome();

    /** Whether the tag may still have its row afterwards. */
    private boolean outlastsTheRecord;

    Tagging(State state, Breach breach) {
        this.version = state.version;
        this.tags = state.tags;
        this.memory = state.tagMemory;
        this.footprint = state.footprint;
        this.breach = breach;
    }

    RejectReason check(int account, ExtendedOrderDecoder request) {
        request.getTag(tag.bytes, 0);
        boolean valid = tag.pack();
        if (valid && tag.isEmpty()) {
            return null;
        }
        if (version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        if (!valid) {
            return RejectReason.InvalidField;
        }
        if (tags.lookUp(account, tag, taken)) {
            return breach.naming(RejectReason.DuplicateTag, taken);
        }
        boolean isQueued = version.finalised() < 6;
        outlastsTheRecord =
                isQueued || request.triggerKind() != TriggerKind.None || Matching.mayRest(request.timeInForce());
        boolean fits = isQueued
                ? footprint.fitsQueuedTag(tags.countOf(account))
                : memory.hasPlace(account, request.reduceOnly() == Flag.Yes)
                        && (!outlastsTheRecord || footprint.fitsTagRow());
        return fits ? null : RejectReason.VenueFull;
    }

    /** The tag is the one that was checked last. */
    void attach(Order order, OrderType type) {
        if (!tag.isEmpty()) {
            tags.give(order, type, tag);
            if (outlastsTheRecord) {
                footprint.countTags();
            }
        }
    }
}
