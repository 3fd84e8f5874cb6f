package meridian.core.wire;

import meridian.protocol.sbe.ReplaceOrderDecoder;

/** A {@code ReplaceOrder}. */
public final class ReplaceRequest extends Request {
    public ReplaceRequest(byte[] bytes) {
        super(bytes);
    }

    public long deadline() {
        return int64(ReplaceOrderDecoder.deadlineEncodingOffset());
    }

    public long orderRef() {
        return int64(ReplaceOrderDecoder.orderRefEncodingOffset());
    }

    public long price() {
        return int64(ReplaceOrderDecoder.priceEncodingOffset());
    }

    public long quantity() {
        return int64(ReplaceOrderDecoder.quantityEncodingOffset());
    }
}
