package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Ticket;
import meridian.core.state.Version;
import meridian.protocol.sbe.CancelReason;

/** How cluster versions 4 and 5 fit a reduce-only stop among its account's other orders. */
final class WayBeforeVersionSix {
    private final Version version;
    private final OrderEntry entry;
    private final DisplacedOrders displaced;
    private final Risk risk;
    private final Cancels cancels;
    private final Ticket ticket;
    private final Order order;

    WayBeforeVersionSix(Version version, OrderEntry entry, Risk risk, Cancels cancels, Ticket stop) {
        this.version = version;
        this.entry = entry;
        this.displaced = entry.displaced;
        this.risk = risk;
        this.cancels = cancels;
        this.ticket = stop;
        this.order = stop.order;
    }

    /** Returns its work. */
    int make() {
        int work = version.active() >= 5 ? makeWay() : 0;
        fitToPosition();
        return work;
    }

    private int makeWay() {
        displaced.addReduceOnly(ticket, ticket.position.opposite(ticket.side()) - order.open());
        if (!isObstructed()) {
            return 0;
        }
        int work = displaced.addPlain(ticket, false);
        return isObstructed() ? work + displaced.addPlain(ticket, true) : work;
    }

    private boolean isObstructed() {
        return wouldDisplaceNeedlessly() || isBlockedByPlainOrders();
    }

    /** Other reduce-only orders may be stop-losses too, so they must not be cancelled for the sake of plain ones. */
    private boolean wouldDisplaceNeedlessly() {
        BookSide side = ticket.side();
        long reducing = ticket.position.reducing(side);
        long room = ticket.position.opposite(side) - order.open();
        return reducing > 0 && reducing <= room && ticket.position.open(side) > room;
    }

    /** Beside them it does not count as closing. So it cannot rest whole, and to trade at once it must pass for an order that opens. */
    private boolean isBlockedByPlainOrders() {
        BookSide side = ticket.side();
        long quantity = Math.min(order.open(), ticket.position.opposite(side));
        if (quantity == 0 || Risk.isClosing(ticket.position, side, quantity)) {
            return false;
        }
        if (order.mayRest()) {
            return true;
        }
        long price = order.price() == 0 ? entry.marketPrice(ticket, quantity, true) : order.price();
        long hold = Risk.hold(side, price, Risk.reservedMark(ticket, price, false), quantity);
        return risk.check(ticket, price, quantity, hold, true, false) != null;
    }

    /** The position may have shrunk since the stop was placed, and it is there to close whatever is left. */
    private void fitToPosition() {
        Position position = ticket.position;
        BookSide side = ticket.side();
        long most = position.opposite(side) - (order.mayRest() ? position.open(side) - position.reducing(side) : 0);
        if (most > 0) {
            order.setOpen(Math.min(order.open(), most));
            if (order.mayRest() && version.active() >= 5) {
                displaced.addReduceOnly(ticket, most - order.open());
            } else if (order.mayRest() && position.reducing(side) + order.open() > most) {
                cancels.reduceOnly(ticket.account, side, CancelReason.ReduceOnly);
            }
        }
    }
}
