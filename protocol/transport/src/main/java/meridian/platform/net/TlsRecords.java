package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/** Takes one connection's records through its TLS engine. One thread at a time may use it. */
final class TlsRecords {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_AT = 3;
    private static final int FIRST_TYPE = 20;
    private static final int PLAIN_HANDSHAKE = 22;
    private static final int LAST_TYPE = 23;

    /** The JDK's engine wants room for the longest record, however short this one is. */
    private static final int RECORD_BYTES = 17 << 10;

    private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(0);

    private final SSLEngine engine;

    /** Null at the end that has dialled. */
    private final EmptyRecords emptyRecords;

    private boolean established;
    private boolean heardGoodbye;

    /** @param reply takes a client's first message */
    TlsRecords(SSLEngine engine, ByteBuf reply) throws SSLException {
        this.engine = engine;
        emptyRecords = engine.getUseClientMode() ? null : new EmptyRecords();
        if (engine.getUseClientMode()) {
            oblige(HandshakeStatus.NEED_WRAP, reply);
        }
    }

    static boolean hasWholeRecord(ByteBuf bytes) throws SSLException {
        return wholeRecordAt(bytes, bytes.readerIndex()) > 0;
    }

    /** Whether any whole record is a part of a first message, whose answer takes arithmetic. */
    static boolean hasHello(ByteBuf bytes) throws SSLException {
        for (int at = bytes.readerIndex(), length; (length = wholeRecordAt(bytes, at)) > 0; at += length) {
            if (bytes.getByte(at) == PLAIN_HANDSHAKE) {
                return true;
            }
        }
        return false;
    }

    /** Its length, or 0 if some of it has yet to come. */
    private static int wholeRecordAt(ByteBuf bytes, int at) throws SSLException {
        int available = bytes.writerIndex() - at;
        if (available < HEADER_BYTES) {
            return 0;
        }
        int length = HEADER_BYTES + bytes.getUnsignedShort(at + LENGTH_AT);
        if (bytes.getByte(at) < FIRST_TYPE || bytes.getByte(at) > LAST_TYPE || length > RECORD_BYTES) {
            throw new SSLException("the peer does not speak TLS");
        }
        return length <= available ? length : 0;
    }

    /** Takes every whole record. Their data is added to {@code plain}, and whatever TLS has to say in return to {@code reply}. */
    void decrypt(ByteBuf received, ByteBuf plain, ByteBuf reply) throws SSLException {
        for (int length; !heardGoodbye && (length = wholeRecordAt(received, received.readerIndex())) > 0; ) {
            SSLEngineResult result =
                    engine.unwrap(received.internalNioBuffer(received.readerIndex(), length), roomIn(plain));
            heardGoodbye = result.getStatus() == Status.CLOSED;
            received.skipBytes(result.bytesConsumed());
            plain.writerIndex(plain.writerIndex() + result.bytesProduced());
            if (result.bytesProduced() == 0 && emptyRecords != null) {
                // BoringSSL refuses whatever follows a key update in its record, as RFC 8446 demands.
                emptyRecords.charge(length, established && !(engine instanceof ReferenceCountedOpenSslEngine));
            }
            if (!oblige(result.getHandshakeStatus(), reply) && result.bytesConsumed() == 0 && !heardGoodbye) {
                throw new SSLException("a record was not taken: " + result.getStatus());
            }
            if (!established) {
                oblige(
                        HandshakeStatus.NEED_WRAP,
                        reply); // BoringSSL's engine says that it has finished only at its next call.
            }
        }
    }

    void encrypt(ByteBuf plain, ByteBuf records) throws SSLException {
        while (plain.isReadable()) {
            SSLEngineResult result = wrap(plain, records);
            if (result.bytesProduced() == 0) {
                throw new SSLException("nothing more can be sent: " + result.getStatus());
            }
            oblige(result.getHandshakeStatus(), records);
        }
    }

    /** Adds a close_notify, or the alert that tells the peer what has failed. */
    void sayGoodbye(ByteBuf records) {
        try {
            engine.closeOutbound();
            wrap(Unpooled.EMPTY_BUFFER, records);
        } catch (SSLException alreadyBroken) {
            return;
        }
    }

    /** Does all that the engine can do without hearing more. Returns whether there was anything. */
    private boolean oblige(HandshakeStatus wanted, ByteBuf reply) throws SSLException {
        HandshakeStatus status = wanted;
        for (boolean any = false; ; any = true) {
            if (status == HandshakeStatus.NEED_WRAP) {
                SSLEngineResult result = wrap(Unpooled.EMPTY_BUFFER, reply);
                status = result.getHandshakeStatus();
                if (status == HandshakeStatus.NEED_WRAP && result.bytesProduced() == 0) {
                    return any;
                }
            } else if (status == HandshakeStatus.NEED_TASK) {
                for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
                    task.run();
                }
                status = engine.getHandshakeStatus();
            } else if (status == HandshakeStatus.FINISHED && !established) {
                established = true;
                status = engine.getHandshakeStatus();
            } else {
                return any;
            }
        }
    }

    private SSLEngineResult wrap(ByteBuf plain, ByteBuf records) throws SSLException {
        ByteBuffer data =
                plain.isReadable() ? plain.internalNioBuffer(plain.readerIndex(), plain.readableBytes()) : NOTHING;
        SSLEngineResult result = engine.wrap(data, roomIn(records));
        plain.skipBytes(result.bytesConsumed());
        records.writerIndex(records.writerIndex() + result.bytesProduced());
        return result;
    }

    private static ByteBuffer roomIn(ByteBuf bytes) {
        return bytes.ensureWritable(RECORD_BYTES).internalNioBuffer(bytes.writerIndex(), RECORD_BYTES);
    }

    boolean isEstablished() {
        return established;
    }

    boolean hasHeardGoodbye() {
        return heardGoodbye;
    }

    SSLSession session() {
        return engine.getSession();
    }

    /** Frees BoringSSL's memory now, and not at some later collection. */
    void release() {
        ReferenceCountUtil.release(engine);
    }
}
