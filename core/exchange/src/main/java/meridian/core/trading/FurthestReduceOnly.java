package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import java.util.function.Predicate;
import meridian.core.state.Account;
import meridian.core.state.BookSide;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.ReleasedStops;
import meridian.core.state.Selection;
import meridian.core.state.State;

/** Finds the reduce-only order that an account can best do without, which is the one that would fill last. Stop-losses count as nearer than all others. */
final class FurthestReduceOnly {
    private final OpenOrders openOrders;
    private final Selection selection;
    private final ReleasedStops released;
    private final Predicate<Order> compare = this::compare;

    private BookSide side;
    private int row;
    private boolean spared;
    private long signedPrice;
    private long orderId;
    private boolean lastSpared;
    private long lastSignedPrice;
    private long lastOrderId;

    FurthestReduceOnly(State state) {
        this.released = state.releasedStops;
        this.openOrders = state.openOrders;
        this.selection = new Selection(state);
    }

    /** Its row, or {@code NONE} if there is none. */
    int of(Account account, BookSide closingSide) {
        side = closingSide;
        spared = false;
        signedPrice = Long.MIN_VALUE;
        return next(account);
    }

    /** The furthest of those that are nearer than the one that was found last. */
    int next(Account account) {
        lastSpared = spared;
        lastSignedPrice = signedPrice;
        lastOrderId = orderId;
        row = NONE;
        spared = true;
        signedPrice = Long.MAX_VALUE;
        openOrders.selectReduceOnly(account, side.instrument.id(), selection.of(compare));
        selection.close();
        return row;
    }

    private boolean compare(Order order) {
        long price = side.signed(order.price());
        boolean isSpared = released.isStopLoss(order);
        if ((isSpared == lastSpared ? isFurther(lastSignedPrice, lastOrderId, price, order.id()) : isSpared)
                && (isSpared == spared ? isFurther(price, order.id(), signedPrice, orderId) : spared)) {
            spared = isSpared;
            row = order.row();
            signedPrice = price;
            orderId = order.id();
        }
        return false;
    }

    private static boolean isFurther(long price, long id, long thanPrice, long thanId) {
        return price < thanPrice || (price == thanPrice && id > thanId);
    }
}
