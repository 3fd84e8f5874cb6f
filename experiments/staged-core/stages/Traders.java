package meridian.core.stages;

import meridian.core.state.Sessions;
import meridian.core.state.State;
import meridian.core.wire.Request;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MassCancelDecoder;
import org.agrona.DirectBuffer;

/** Tells which requests can be staged. It remembers each session's lane, since the session's row is a lane's to use. */
final class Traders {
    static final int NO_LANE = -1;

    private static final int INSTRUMENT = Envelope.HEADER_BYTES + MassCancelDecoder.instrumentIdEncodingOffset();

    private final Sessions sessions;
    private final int lanes;

    /** For each session that is known to be a trader's, 1 more than its lane. */
    private final byte[] known = new byte[Sessions.MAX_ID + 1];

    Traders(State state, int lanes) {
        this.lanes = lanes;
        this.sessions = state.sessions;
    }

    /** Returns {@link #NO_LANE} unless the request is a trader's, fits a slot, and concerns one book at most. */
    int laneIfStaged(int session, DirectBuffer payload, int offset, int length) {
        if (session < 0
                || session > Sessions.MAX_ID
                || length > Request.MAX_LENGTH
                || cancelsOnAllBooks(payload, offset, length)) {
            return NO_LANE;
        }
        if (known[session] == 0 && sessions.peekAccount(session) != 0) {
            known[session] = (byte) (Run.laneOfAccount(sessions.peekAccount(session), lanes) + 1);
        }
        return known[session] - 1;
    }

    private static boolean cancelsOnAllBooks(DirectBuffer payload, int offset, int length) {
        return length >= INSTRUMENT + Short.BYTES
                && Envelope.templateId(payload, offset) == MassCancelDecoder.TEMPLATE_ID
                && payload.getShort(offset + INSTRUMENT) == 0;
    }
}
