package meridian.gateway.venue;

import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** What one or more of the replica's cycles have for the desk: responses and answers, in the order they arose. */
final class DeskBatch {
    private static final int KIND = 0;
    private static final int LENGTH = 2;
    private static final int SESSION_ID = 4;
    private static final int NUMBER = 8;
    private static final int MESSAGE = 16;

    private static final short LIVE = 0;
    private static final short REPLAYED = 1;
    private static final short ANSWER = 2;
    private static final short STANDING = 3;

    private final ExpandableArrayBuffer entries = new ExpandableArrayBuffer(64 << 10);
    private final Queue<Runnable> answers = new ArrayDeque<>();
    private final Queue<VenueFeed.Standing> standings = new ArrayDeque<>();
    private int sizeBytes;

    int sizeBytes() {
        return sizeBytes;
    }

    void addResponse(boolean live, int sessionId, long number, DirectBuffer message, int offset, int length) {
        entries.putBytes(sizeBytes + MESSAGE, message, offset, length);
        add(live ? LIVE : REPLAYED, sessionId, number, length);
    }

    void addStanding(int sessionId, VenueFeed.Standing standing) {
        standings.add(standing);
        add(STANDING, sessionId, 0, 0);
    }

    void addAnswer(Runnable answer) {
        answers.add(answer);
        add(ANSWER, 0, 0, 0);
    }

    private void add(short kind, int sessionId, long number, int length) {
        entries.putShort(sizeBytes + KIND, kind);
        entries.putShort(sizeBytes + LENGTH, (short) length);
        entries.putInt(sizeBytes + SESSION_ID, sessionId);
        entries.putLong(sizeBytes + NUMBER, number);
        sizeBytes += MESSAGE + length;
    }

    void drainTo(VenueFeed.Responses responses) {
        for (int at = 0; at < sizeBytes; ) {
            int length = entries.getShort(at + LENGTH);
            int sessionId = entries.getInt(at + SESSION_ID);
            long number = entries.getLong(at + NUMBER);
            switch (entries.getShort(at + KIND)) {
                case LIVE -> responses.onLive(sessionId, number, entries, at + MESSAGE, length);
                case REPLAYED -> responses.onReplayed(sessionId, number, entries, at + MESSAGE, length);
                case STANDING -> responses.onStanding(sessionId, standings.remove());
                default -> answers.remove().run();
            }
            at += MESSAGE + length;
        }
        sizeBytes = 0;
    }
}
