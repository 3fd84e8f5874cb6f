package meridian.core.trading;

import meridian.core.state.Footprint;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.Tags;
import meridian.core.state.Version;
import meridian.core.store.Table;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;

/** Checks a new order's tag, and gives it to the order once that has passed all its other checks. */
final class Tagging {
    private final Version version;
    private final Tags tags;
    private final Footprint footprint;
    private final Breach breach;
    private final Tag tag = new Tag();

    Tagging(State state, Breach breach) {
        this.version = state.version;
        this.tags = state.tags;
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
        int taken = tags.find(account, tag);
        if (taken != Table.NONE) {
            return breach.of(RejectReason.DuplicateTag, tags.orderId(taken), tags.session(taken), tags.orderRef(taken));
        }
        return footprint.fitsTag(tags.countOf(account)) ? null : RejectReason.VenueFull;
    }

    /** The tag is the one that was checked last. */
    void attach(Order order, OrderType type) {
        if (!tag.isEmpty()) {
            tags.give(order, type, tag);
            footprint.countTags();
        }
    }
}
