package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.AttachedOrders;
import meridian.core.state.AttachedOrders.Stage;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Ticket;
import meridian.core.wire.Breach;
import meridian.core.wire.Input;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TriggerKind;

/** Attaches stops to orders and positions, arms them, and cancels them when those end. A check returns null if all is well. */
public final class Attachments {
    private static final int MOST_OF_A_PARENT = 4;
    /** Every fill of the account's visits them, and a record that closes a thousand positions may cancel them all. */
    private static final int MOST_ON_A_BOOK = 40;

    private final AttachedOrders.Reviewer reviewer = this::review;
    private final State state;
    private final AttachedOrders attached;
    private final Cancels cancels;
    private final Breach breach;
    private final Brackets brackets;
    private final Session session;
    private final Order stop;
    private final Position position;

    /** Of the review in hand. */
    private int work;

    Attachments(State state, Cancels cancels, Breach breach) {
        this.state = state;
        this.attached = state.attached;
        this.cancels = cancels;
        this.breach = breach;
        this.brackets = new Brackets(state, breach);
        this.session = new Session(state.sessions);
        this.stop = new Order(state.orders);
        this.position = new Position(state.positions);
    }

    /** Whether the request has anything for this class to do. */
    static boolean concern(ExtendedOrderDecoder request) {
        return (request.attachToRaw() | request.attachedStops()) != 0 || request.triggerKind() == TriggerKind.Trailing;
    }

    boolean areValid(Instrument book, ExtendedOrderDecoder request) {
        boolean reduceOnly = request.reduceOnly() == Flag.Yes;
        TriggerKind kind = request.triggerKind();
        boolean mayClaim = !reduceOnly || (request.attachTo() == Attachment.Position && state.version.active() >= 7);
        return Input.isValid(request.attachTo(), Attachment.SBE_UNKNOWN)
                && (request.attachTo() == Attachment.None || (reduceOnly && kind != TriggerKind.None))
                && (request.attachTo() != Attachment.Order || kind != TriggerKind.Trailing)
                && request.attachedStops() <= MOST_OF_A_PARENT
                && (request.attachedStops() == 0 || (book.isPerpetual() && mayClaim));
    }

    RejectReason check(Ticket sender, Instrument book, ExtendedOrderDecoder request) {
        int account = sender.account.id();
        int firstUnclaimed = attached.firstUnclaimed(account, sender.session.id());
        RejectReason refusal = null;
        int more = 0;
        if (request.attachTo() == Attachment.Position) {
            more = request.attachedStops() + 1;
            boolean opposes = position.find(account, book.id()).opposite(book.side(request.side())) > 0;
            refusal = opposes ? null : breach.of(RejectReason.WouldNotReduce, 0, request.quantity());
            refusal = refusal != null || more == 1 ? refusal : checkCompanions(firstUnclaimed, book, request);
        } else if (request.attachTo() == Attachment.Order) {
            refusal = checkCount(attached.countFrom(firstUnclaimed) + 1, MOST_OF_A_PARENT);
        } else if (request.attachedStops() > 0) {
            more = request.attachedStops() + 1;
            refusal = checkStops(firstUnclaimed, book, request);
        }
        if (refusal == null && more > 0) {
            refusal = checkCount(attached.countFrom(attached.first(account, book.id())) + more, MOST_ON_A_BOOK);
        }
        int rows = rows()
                + ((request.attachToRaw() | request.attachedStops()) != 0 ? 1 : 0)
                + (request.triggerKind() == TriggerKind.Trailing ? 1 : 0);
        return refusal != null || state.safeguardRows.attached.fits(rows) ? refusal : RejectReason.VenueFull;
    }

    /** For an order that has passed all its checks, and is attached by now if it is a stop. */
    void accept(Order order, ExtendedOrderDecoder request) {
        if (request.attachedStops() > 0 && request.attachTo() == Attachment.Position) {
            for (int row; (row = attached.firstUnclaimed(order.account(), order.session())) != NONE; ) {
                attached.giveToPosition(row, order);
                state.stops.arm(stop.moveTo(attached.orderRow(row)));
            }
        } else if (request.attachedStops() > 0) {
            attached.addParent(order);
        }
        state.safeguardRows.attached.raiseTo(rows());
    }

    /** For a request or a login. So a refusal leaves no stop behind, and no order claims those of a program that has gone. */
    public void afterRecordOf(int sessionId) {
        int first = session.find(sessionId) ? attached.firstUnclaimed(session.account(), sessionId) : NONE;
        int added = first == NONE ? NONE : attached.find(state.venue.sequence());
        if (first != NONE && (added == NONE || attached.stage(added) != Stage.UNCLAIMED)) {
            for (int row = first, next; row != NONE; row = next) {
                next = attached.next(row);
                cancels.cancel(attached.orderRow(row), CancelReason.ParentEnded);
            }
        }
    }

    /** For a stop that is being released, so that nothing more is bought which it would not protect. */
    void cancelParentOf(Order released) {
        int parent = isAttachedStop(released) ? attached.parentOf(attached.of(released)) : NONE;
        if (parent != NONE) {
            cancels.cancel(attached.orderRow(parent), CancelReason.PairedOrder);
        }
    }

    /** For a stop that will not wait again. */
    void detach(Order released) {
        if (isAttachedStop(released)) {
            attached.remove(released);
        }
    }

    /** One that is not reduce-only can only be a parent, and stays that. */
    private boolean isAttachedStop(Order order) {
        return order.has(attached) && order.isReduceOnly();
    }

    /** Returns its work. */
    int review() {
        work = 0;
        if (attached.needsReview()) {
            attached.review(reviewer);
        }
        return work;
    }

    private void review(int account, int book) {
        boolean hasArmed = false;
        for (int row = attached.first(account, book), next; row != NONE; row = next) {
            next = attached.next(row);
            Stage stage = attached.stage(row);
            if (stage == Stage.DUE) {
                attached.setStage(row, Stage.ARMED);
                state.stops.arm(stop.moveTo(attached.orderRow(row)));
                hasArmed = true;
                work++;
            } else if (whyEnded(row) != null) {
                cancels.cancel(attached.orderRow(row), whyEnded(row));
                work++;
            }
        }
        if (hasArmed) {
            state.stopQueues.lookAt(state.instruments.listed(book));
        }
    }

    private CancelReason whyEnded(int row) {
        int parent = attached.parentOf(row);
        return switch (attached.stage(row)) {
            case ENDED -> CancelReason.PositionClosed;
            case EXPOSED -> CancelReason.PairedOrder;
            case DORMANT -> parent == NONE || attached.stage(parent) == Stage.EXPOSED ? CancelReason.ParentEnded : null;
            default -> null;
        };
    }

    private RejectReason checkStops(int first, Instrument book, ExtendedOrderDecoder parent) {
        if (attached.countFrom(first) != parent.attachedStops()) {
            return RejectReason.UnknownOrder;
        }
        for (int row = first; row != NONE; row = attached.next(row)) {
            stop.moveTo(attached.orderRow(row));
            if (stop.instrument() != book.id() || stop.side() == parent.side()) {
                return RejectReason.InvalidField;
            }
            RejectReason refusal = brackets.checkStop(
                    book.side(parent.side()), parent.price(), parent.triggerKind(), parent.triggerPrice(), stop);
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    /** The stops that are to be armed together with the last. None can trigger until all have passed. */
    private RejectReason checkCompanions(int first, Instrument book, ExtendedOrderDecoder last) {
        if (attached.countFrom(first) != last.attachedStops()) {
            return RejectReason.UnknownOrder;
        }
        int place = 1;
        for (int row = first; row != NONE; row = attached.next(row), place++) {
            stop.moveTo(attached.orderRow(row));
            if (stop.instrument() != book.id() || stop.side() != last.side()) {
                return RejectReason.InvalidField;
            }
            int queue = state.stops.queue(stop);
            long price = state.stops.judgingPrice(book, queue);
            if (StopQueues.reaches(queue, price, state.stops.trigger(stop))) {
                return breach.of(RejectReason.WouldTrigger, place, price, state.stops.trigger(stop));
            }
        }
        return null;
    }

    private RejectReason checkCount(int count, int most) {
        return count <= most ? null : breach.of(RejectReason.TooManyStops, most, count);
    }

    private int rows() {
        return attached.count() + state.stops.trailing();
    }
}
