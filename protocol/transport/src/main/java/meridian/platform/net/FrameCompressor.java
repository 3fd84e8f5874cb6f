package meridian.platform.net;

import org.agrona.DirectBuffer;

/** Gives a link something shorter to send in place of a frame. */
interface FrameCompressor {
    /** Null if the frame should go as it is. Otherwise the whole buffer, which is valid until the next call. */
    DirectBuffer compress(DirectBuffer frame, int offset, int length);
}
