package meridian.client;

import meridian.protocol.sbe.CancelReason;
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

    record Rejected(Header header, RejectReason reason, long detail) implements Response {}

    record OrderAccepted(Header header, int instrumentId, Side side, long price, long quantity) implements Response {
        /** How the session names this order from now on. */
        public long orderRef() {
            return clientOrderId();
        }

        /** How market data names it. */
        public long orderId() {
            return sequence();
        }
    }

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
            long fee)
            implements Response {}

    record OrderCancelled(Header header, long orderRef, long quantity, CancelReason reason) implements Response {}

    record OrderReplaced(Header header, long orderRef, long price, long quantity, long openQuantity, boolean keptPlace)
            implements Response {}

    /** @param unfinished more orders remain than one record cancels; they can trade until their own cancellations come */
    record MassCancelled(Header header, int count, boolean unfinished) implements Response {}

    record Done(Header header) implements Response {}

    record Liquidated(Header header, int instrumentId, long quantity, long penalty, long insurancePaid)
            implements Response {}

    /** From a schema newer than this library's. */
    record Unknown(Header header, int templateId) implements Response {}
}
