package meridian.protocol;

import org.agrona.DirectBuffer;

/** Takes the exchange's output. Every message starts, after its SBE header, with its record's number and time. */
@FunctionalInterface
public interface OutputHandler {
    OutputHandler NOBODY = (channel, key, number, message, offset, length) -> {};
    /** The message includes its header and is valid only during the call. */
    void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length);
}
