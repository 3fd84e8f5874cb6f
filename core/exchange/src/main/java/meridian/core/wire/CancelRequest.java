package meridian.core.wire;

import meridian.protocol.sbe.CancelOrderDecoder;

/** A {@code CancelOrder}. */
public final class CancelRequest extends Request {
    public CancelRequest(byte[] bytes) {
        super(bytes);
    }

    public long orderRef() {
        return int64(CancelOrderDecoder.orderRefEncodingOffset());
    }
}
