package meridian.delivery;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Numbered messages laid end to end, as they are in live output and in a replay. */
final class Messages {
    static final int HEADER_BYTES = 16;

    private static final int KEY = 4;
    private static final int NUMBER = 8;

    private Messages() {}

    /** Returns where the next goes. */
    static int put(MutableDirectBuffer to, int at, int key, long number, DirectBuffer message, int offset, int length) {
        to.putBytes(at + HEADER_BYTES, message, offset, length);
        to.putInt(at, length);
        to.putInt(at + KEY, key);
        to.putLong(at + NUMBER, number);
        return at + HEADER_BYTES + length;
    }

    static int next(DirectBuffer messages, int at) {
        return at + HEADER_BYTES + messages.getInt(at);
    }

    static int key(DirectBuffer messages, int at) {
        return messages.getInt(at + KEY);
    }

    static long number(DirectBuffer messages, int at) {
        return messages.getLong(at + NUMBER);
    }

    static void deliver(DirectBuffer messages, int at, MessageHandler handler) {
        handler.onMessage(key(messages, at), number(messages, at), messages, at + HEADER_BYTES, messages.getInt(at));
    }
}
