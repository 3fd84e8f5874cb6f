package meridian.client;

import java.util.List;
import java.util.Optional;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** One of a session's responses. docs/rules.md says when each is sent. */
public sealed interface Response {
    Header header();

    /** Its place among the session's responses; resume from the one after the last that was handled. */
    default long number() {
        return header().number();
    }

    /** The number of the record that caused it, in the venue's one sequence. */
    default long sequence() {
        return header().sequence();
    }

    default long timeNanos() {
        return header().timeNanos();
    }

    /** The request whose outcome this is, or 0 if it is no outcome. */
    default long clientOrderId() {
        return header().clientOrderId();
    }

    record Header(long number, long sequence, long timeNanos, long clientOrderId) {}

    record LoggedIn(Header header, long nextClientOrderId, int accountId, int epoch) implements Response {}

    record LoggedOut(Header header, int epoch) implements Response {}

    /** If a limit was passed, {@code allowed} is that limit and {@code actual} the value that passed it. Otherwise both are 0.
     *
     * @param finalForTag whether this has used up the order's tag, so that any other order with it gets the same rejection
     */
    record Rejected(Header header, RejectReason reason, long detail, long allowed, long actual, boolean finalForTag)
            implements Response {
        public Rejected(Header header, RejectReason reason, long detail, long allowed, long actual) {
            this(header, reason, detail, allowed, actual, false);
        }
    }

    record OrderAccepted(Header header, int instrumentId, Side side, long price, long quantity, ExtendedTerms extended)
            implements Response {
        /** How the session names this order from now on. */
        public long orderRef() {
            return clientOrderId();
        }

        /** How market data names it. */
        public long orderId() {
            return sequence();
        }
    }

    /**
     * The balance in the quote asset has changed by {@code proceeds - funding - fee}, to {@code balance}. In a fill from before a migration
     * from data format 6, proceeds, funding and balance are {@code Long.MIN_VALUE}.
     */
    record OrderFilled(
            Header header,
            long orderRef,
            long executionId,
            int instrumentId,
            Side side,
            Liquidity liquidity,
            long price,
            long quantity,
            long openQuantity,
            long fee,
            long proceeds,
            long funding,
            long balance,
            long notional)
            implements Response {
        /** In place of the notional, in quote atoms, of a fill from before cluster version 5. */
        public static final long NOT_REPORTED = Long.MIN_VALUE;

        /** As release 0.4.0 has it. */
        public OrderFilled(
                Header header,
                long orderRef,
                long executionId,
                int instrumentId,
                Side side,
                Liquidity liquidity,
                long price,
                long quantity,
                long openQuantity,
                long fee,
                long proceeds,
                long funding,
                long balance) {
            this(
                    header,
                    orderRef,
                    executionId,
                    instrumentId,
                    side,
                    liquidity,
                    price,
                    quantity,
                    openQuantity,
                    fee,
                    proceeds,
                    funding,
                    balance,
                    NOT_REPORTED);
        }
    }

    record OrderCancelled(Header header, long orderRef, long quantity, CancelReason reason) implements Response {}

    record OrderReplaced(Header header, long orderRef, long price, long quantity, long openQuantity, boolean keptPlace)
            implements Response {}

    /** The outcome of replacing an order that waits for its trigger. A market order has the price 0. */
    record StopReplaced(Header header, long orderRef, long price, long quantity, long triggerPrice)
            implements Response {}

    /**
     * A stop goes to the book with this limit and quantity. A reduce-only one may have been cut to its position.
     *
     * @param refusal the check that it has failed, in which case its cancellation follows
     */
    record OrderTriggered(Header header, long orderRef, long price, long quantity, Optional<RejectReason> refusal)
            implements Response {}

    /** @param unfinished more orders remain than one record cancels; they can trade until their own cancellations come */
    record MassCancelled(Header header, int count, boolean unfinished) implements Response {}

    /** Its results are in the order of {@link MassQuote#entries}. The session has no other quote on the instrument. */
    record QuoteAccepted(Header header, int instrumentId, List<Result> results) implements Response {
        /**
         * What became of one entry.
         *
         * @param orderRef 0 if it was refused
         * @param refusal null unless it was
         */
        public record Result(long orderRef, boolean keptPlace, RejectReason refusal) {
            public boolean stands() {
                return refusal == null;
            }
        }
    }

    /** None of the account's quotes can trade any more, and each one's cancellation follows. */
    record ProtectionTripped(Header header, int fills, long notional) implements Response {}

    /** A replace that came by FIX has given the order another tag. Its outcome follows. */
    record OrderRenamed(Header header, long orderRef, String tag) implements Response {}

    record Done(Header header) implements Response {}

    /** Another session's order has been cancelled or replaced as asked. That session hears how. */
    record DoneForOrder(Header header, int sessionId, long orderRef) implements Response {}

    /** Its penalty and payment have each come as a {@link BalanceChanged} too. */
    record Liquidated(Header header, int instrumentId, long quantity, long penalty, long insurancePaid, boolean isCopy)
            implements Response {}

    /**
     * Any change of a balance that is not a fill's.
     *
     * @param isCopy another session of the account has had the same, so leave this one out of a sum over sessions
     * @param reference a transfer's, or 0
     */
    record BalanceChanged(
            Header header, int assetId, ChangeCause cause, boolean isCopy, long amount, long balance, long reference)
            implements Response {}

    /** Sums up fills of the venue's making that went to the account's main session, or is part of a statement. */
    record PositionChanged(Header header, int instrumentId, ChangeCause cause, long change, long size)
            implements Response {}

    /** So many {@link BalanceChanged} and {@link PositionChanged} follow. The account has nothing else. */
    record StatementStart(Header header, int balances, int positions) implements Response {}

    /** From a schema newer than this library's. */
    record Unknown(Header header, int templateId) implements Response {}
}
