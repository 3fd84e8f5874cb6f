package meridian.frontend.orders;

import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;

/**
 * One connection as logins, numbering, admission and replay see it, whatever its protocol. A protocol hands {@link Logins#begin} an attempt.
 * Once the client is accepted it hands {@link LiveSession#onRequest} each request in SBE, calls {@link LiveSession#visit} about twenty times a
 * second, and calls {@link LiveSession#end} when the connection closes.
 */
abstract class Client {
    private boolean runsTheVenue;
    private boolean isOperator;
    private boolean resumesAnEarlierTimeline;

    final void onAdmitted(SessionKind kind, boolean fromAnEarlierTimeline) {
        resumesAnEarlierTimeline = fromAnEarlierTimeline;
        isOperator = kind == SessionKind.Operator;
        runsTheVenue = kind == SessionKind.Operator || kind == SessionKind.PriceFeed;
    }

    /** Such a session never waits for a turn: without prices perpetuals stop, and overload is when an operator is needed. */
    final boolean runsTheVenue() {
        return runsTheVenue;
    }

    final boolean isOperator() {
        return isOperator;
    }

    final boolean resumesAnEarlierTimeline() {
        return resumesAnEarlierTimeline;
    }

    /** The address that it comes from, or the network if one sender has all of that. */
    abstract Object source();

    /** Whether a client that waits for its login has lately shown that it still does, and is worth keeping. */
    abstract boolean isStillWaiting(long withinNanos, long nowNanos);

    /** The login may still be refused. */
    abstract void onLoginSequenced(LiveSession started);

    /** Responses follow, from this number on. */
    abstract void accept(long timelineId, long firstResponse, int epoch);

    abstract boolean accepted();

    /** The session's next response, in SBE. */
    abstract void respond(DirectBuffer response, int offset, int length);

    /** Advice, which a protocol may leave out. */
    abstract void tell(Code code, long number, String text);

    /** Responses are then left in the replicas' history, until it {@link #hasRoom} again. */
    abstract boolean full();

    abstract boolean hasRoom();

    /** While it is paused, it must hand over no request. */
    abstract void pause(boolean pause);

    abstract boolean paused();

    abstract void close(Code code, long number, String text);

    abstract boolean isClosed();
}
