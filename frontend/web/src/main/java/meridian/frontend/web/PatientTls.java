package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * TLS that answers a request which the client's close_notify follows. Netty's engine for BoringSSL can send nothing once it has read that, and
 * nobody can tell it from data without reading it. But it is always the last record, and a short one, so such a record waits while an answer is owed.
 */
final class PatientTls extends SslHandler {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_AT = 3;

    /** It needs 19, and the JDK pads it to 35. A signed request is longer. */
    private static final int LONGEST_ALERT_BYTES = 288;

    private final BooleanSupplier owesAnswer;
    private ChannelHandlerContext holding;

    /** @param engine one that takes a record at a time, as the JDK's does */
    PatientTls(SSLEngine engine, BooleanSupplier owesAnswer) {
        super(engine);
        this.owesAnswer = owesAnswer;
        // In a crowd a handshake waits behind thousands, and to give it up would add another. The limit on silence
        // covers it.
        setHandshakeTimeoutMillis(0);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf records, List<Object> plain) throws SSLException {
        boolean isLast = records.readableBytes() >= HEADER_BYTES
                && records.readableBytes()
                        == HEADER_BYTES + records.getUnsignedShort(records.readerIndex() + LENGTH_AT);
        if (isLast && records.readableBytes() <= HEADER_BYTES + LONGEST_ALERT_BYTES && owesAnswer.getAsBoolean()) {
            holding = context;
        } else {
            super.decode(context, records, plain);
        }
    }

    void onAnswered() {
        ChannelHandlerContext context = holding;
        if (context != null) {
            holding = null;
            context.executor()
                    .execute(() -> context.pipeline()
                            .fireChannelRead(Unpooled.EMPTY_BUFFER)
                            .fireChannelReadComplete());
        }
    }
}
