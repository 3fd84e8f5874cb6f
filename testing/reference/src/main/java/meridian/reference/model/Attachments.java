package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerSource;

/** Section 12, "Attached stops". */
final class Attachments {
    enum Stage {
        UNCLAIMED,
        DORMANT,
        DUE,
        ARMED,
        PARENT,
        OPENED_PARENT,
        /** A parent one of whose stops the venue has taken away. */
        BEREFT_PARENT,
        ENDED
    }

    private final Venue venue;
    /** The positions on which something has happened to an attached order since the last review. */
    private final NavigableSet<Position> changed = new TreeSet<>(Comparator.<Position>comparingInt(Position::accountId)
            .thenComparingInt(position -> position.instrument.id));

    private BiConsumer<Order, CancelReason> cancel;
    /** Unclaimed stops, attached orders and trailing stops. */
    private int rows;

    Attachments(Venue venue) {
        this.venue = venue;
    }

    void cancelWith(Cancelling cancelling) {
        cancel = cancelling::cancel;
    }

    void check(Order order, ExtendedOrderDecoder request) {
        List<Order> unclaimed = order.session.unclaimed;
        int more = 0;
        if (request.attachTo() == Attachment.Position) {
            require(order.position.opposite(order.side) > 0, RejectReason.WouldNotReduce, 0, order.open);
            order.attachment = Stage.ARMED;
            order.claimsForPosition = request.attachedStops() > 0;
            if (order.claimsForPosition) {
                checkClaimForPosition(order, request.attachedStops());
            }
            more = 1 + request.attachedStops();
        } else if (request.attachTo() == Attachment.Order) {
            requireAtMost(unclaimed.size() + 1, 4, RejectReason.TooManyStops);
            order.attachment = Stage.UNCLAIMED;
        } else if (request.attachedStops() > 0) {
            checkCount(unclaimed, request.attachedStops());
            for (Order stop : unclaimed) {
                require(stop.instrument == order.instrument && stop.side != order.side, RejectReason.InvalidField);
                checkParentAgainst(order, order.price, order.trigger, stop);
            }
            order.attachment = Stage.PARENT;
            more = unclaimed.size() + 1;
        }
        if (more > 0) {
            requireAtMost(order.position.attached.size() + more, 40, RejectReason.TooManyStops);
        }
        venue.memory.checkExtra(mostRows(rows + rowsOf(order)));
    }

    private void checkCount(List<Order> unclaimed, int claimed) {
        venue.check(unclaimed.size() == claimed, RejectReason.UnknownOrder, Case.PARENT_LACKS_A_STOP);
    }

    private void checkClaimForPosition(Order order, int claimed) {
        checkCount(order.session.unclaimed, claimed);
        int place = 0;
        for (Order stop : order.session.unclaimed) {
            place++;
            require(stop.instrument == order.instrument && stop.side == order.side, RejectReason.InvalidField);
            if (stop.queue.reaches(stop.queue.forNewStops(), stop.trigger)) {
                venue.count(Case.CLAIMED_STOP_WOULD_TRIGGER);
                throw new Rejection(RejectReason.WouldTrigger, place, stop.queue.forNewStops(), stop.trigger);
            }
        }
    }

    /** For any order, with the price, total and trigger that it would have. */
    void checkReplace(Order order, long price, long total, long trigger) {
        if (order.attachment == Stage.DORMANT) {
            requireShortOf(entry(order.parent, order.parent.price, order.parent.trigger), order, trigger);
        }
        List<Order> stops = order.position.attached.stream()
                .filter(stop -> stop.parent == order)
                .sorted(Order.BY_ID)
                .toList();
        if (venue.version >= 7 && total > order.filled + order.open) {
            for (Order stop : stops) {
                venue.countIf(!stop.whole && stop.open < total, Case.PARENT_WOULD_OUTGROW_ITS_STOP);
                require(stop.whole || stop.open >= total, RejectReason.InvalidQuantity, stop.open, total);
            }
        }
        if (order.attachment == Stage.PARENT) {
            stops.forEach(stop -> checkParentAgainst(order, price, trigger, stop));
        }
    }

    private void checkParentAgainst(Order parent, long price, long trigger, Order stop) {
        Instrument book = parent.instrument;
        Order best = book.side(Numbers.opposite(parent.side)).best();
        boolean crosses = best != null && (parent.buys() ? price >= best.price : price <= best.price);
        boolean takes = !parent.waits() && book.status == InstrumentStatus.Open && (price == 0 || crosses);
        if (venue.version < 7 || !takes) {
            requireShortOf(entry(parent, price, trigger), stop, stop.trigger);
            return;
        }
        venue.count(Case.PARENT_THAT_TAKES);
        requireShortOf(price, stop, stop.trigger);
        requireShortOf(
                stop.queue.source == TriggerSource.Mark || best == null ? book.mark() : best.price, stop, stop.trigger);
    }

    private static long entry(Order parent, long price, long trigger) {
        return price != 0 ? price : parent.waits() && parent.distance == 0 ? trigger : parent.instrument.mark();
    }

    private static void requireShortOf(long entry, Order stop, long trigger) {
        require(!stop.queue.reaches(entry, trigger), RejectReason.WouldTrigger, entry, trigger);
    }

    /** For any order that has just become open. */
    void add(Order order) {
        if (rowsOf(order) > 0) {
            rows += rowsOf(order);
            venue.memory.apply(mostRows(rows));
        }
        if (order.attachment == Stage.PARENT) {
            for (Order stop : order.session.unclaimed) {
                stop.parent = order;
                stop.attachment = Stage.DORMANT;
                order.position.attached.add(stop);
            }
            order.session.unclaimed.clear();
        } else if (order.claimsForPosition) {
            venue.count(Case.STOPS_CLAIMED_FOR_A_POSITION);
            for (Order stop : order.session.unclaimed) {
                stop.instrument.waiting.remove(stop);
                stop.attachment = Stage.ARMED;
                stop.instrument.waiting.add(stop);
                order.position.attached.add(stop);
            }
            order.session.unclaimed.clear();
        }
        if (order.attachment != null) {
            (order.attachment == Stage.UNCLAIMED ? order.session.unclaimed : order.position.attached).add(order);
        }
    }

    void onNoLongerWaiting(Order stop) {
        rows -= stop.distance != 0 ? 1 : 0;
    }

    /** For any order that has ended, and an attached stop that is released. */
    void remove(Order order) {
        if (order.attachment != null) {
            rows--;
            order.session.unclaimed.remove(order);
            order.position.attached.remove(order);
            changed.add(order.position);
            order.attachment = null;
        }
    }

    void onRelease(Order stop) {
        if (stop.attachment == Stage.ARMED) {
            venue.count(Case.ATTACHED_STOP_RELEASED);
            remove(stop);
            cancelParentOf(stop);
        }
    }

    void cancelParentOf(Order stop) {
        if (stop.parent != null && stop.parent.open > 0) {
            venue.count(Case.PARENT_CANCELLED_BY_ITS_STOP);
            cancel.accept(stop.parent, CancelReason.PairedOrder);
        }
    }

    /** For a stop that is unfinished. */
    void attachAgain(Order stop) {
        stop.attachment = Stage.ARMED;
        stop.position.attached.add(stop);
        rows++;
    }

    /** For any order that is about to be cancelled, other than as requested. */
    void onTakenAway(Order stop) {
        Order parent = stop.parent;
        boolean protects =
                stop.attachment == Stage.DORMANT || stop.attachment == Stage.DUE || stop.attachment == Stage.ARMED;
        if (venue.version >= 7 && protects && parent != null && parent.open > 0 && parent.attachment != Stage.ENDED) {
            parent.attachment = Stage.BEREFT_PARENT;
        }
    }

    void afterRequest(Session session) {
        List<Order> unclaimed = session.unclaimed;
        if (!unclaimed.isEmpty() && unclaimed.get(unclaimed.size() - 1).id != venue.sequence) {
            venue.count(Case.UNCLAIMED_STOPS_CANCELLED);
            List.copyOf(unclaimed).forEach(stop -> cancel.accept(stop, CancelReason.ParentEnded));
        }
    }

    void onFill(Order order) {
        Position position = order.position;
        boolean opens = order.attachment == Stage.PARENT && position.opposite(Numbers.opposite(order.side)) > 0;
        venue.countIf(order.attachment == Stage.PARENT && !opens, Case.PARENT_ONLY_CLOSES_SO_FAR);
        for (Order each : position.attached) {
            Side closing = each.reduceOnly ? each.side : Numbers.opposite(each.side);
            if (opens && (each == order || each.parent == order)) {
                each.attachment = each == order ? Stage.OPENED_PARENT : Stage.DUE;
            } else if (each.attachment != Stage.DORMANT
                    && each.attachment != Stage.PARENT
                    && each.attachment != Stage.BEREFT_PARENT
                    && position.opposite(closing) == 0) {
                each.attachment = Stage.ENDED;
            }
            changed.add(position);
        }
    }

    /** Returns its work. */
    int review() {
        int work = 0;
        while (!changed.isEmpty()) {
            Position position = changed.pollFirst();
            boolean hasArmed = false;
            for (Order order : position.attached.stream().sorted(Order.BY_ID).toList()) {
                if (order.attachment == Stage.ENDED) {
                    venue.count(order.reduceOnly ? Case.STOP_ENDS_WITH_POSITION : Case.PARENT_ENDS_WITH_POSITION);
                    cancel.accept(order, CancelReason.PositionClosed);
                } else if (order.attachment == Stage.BEREFT_PARENT) {
                    venue.count(Case.PARENT_LOSES_ITS_STOP);
                    cancel.accept(order, CancelReason.PairedOrder);
                } else if (order.attachment == Stage.DORMANT
                        && (order.parent.open == 0 || order.parent.attachment == Stage.BEREFT_PARENT)) {
                    venue.count(Case.STOP_ENDS_WITH_PARENT);
                    cancel.accept(order, CancelReason.ParentEnded);
                } else if (order.attachment == Stage.DUE) {
                    venue.count(Case.STOP_ARMED);
                    order.attachment = Stage.ARMED;
                    order.instrument.waiting.arm(order);
                    hasArmed = true;
                } else {
                    continue;
                }
                work++;
            }
            if (hasArmed) {
                venue.lookAtSources(position.instrument);
            }
        }
        return work;
    }

    private static int rowsOf(Order order) {
        return (order.attachment != null ? 1 : 0) + (order.distance != 0 ? 1 : 0);
    }

    private static Consumer<Memory.Counts> mostRows(int rows) {
        return counts -> counts.mostAttached = Math.max(counts.mostAttached, rows);
    }
}
