package meridian.delivery;

import org.agrona.DirectBuffer;

/** Takes certified messages of one channel. The bytes are valid only during the call. */
@FunctionalInterface
public interface MessageHandler {
    /** @param key the session or instrument in whose stream the message has this number */
    void onMessage(int key, long number, DirectBuffer message, int offset, int length);
}
