package meridian.core.wire;

import java.util.Arrays;
import java.util.function.Function;
import meridian.core.state.Version;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.version.ClusterVersions;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A private copy of the record being applied, which is both what is hashed and what is decoded. */
public final class Input {
    private static final int MAX_PAYLOAD_LENGTH = 0xFFFF;

    private static final int KIND = 0;
    private static final int WRITER = 4;
    private static final int HEADER = 8;
    private static final int BLOCK = HEADER + MessageHeaderDecoder.ENCODED_LENGTH;

    private final byte[] bytes = new byte[HEADER + MAX_PAYLOAD_LENGTH];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final Request header = bindRequest(Request::new);
    private final Version version;
    private int activeVersion;
    private int blockLength;
    private int templateId;
    private boolean wellFramed;

    /** How much of the block the active version has. What only later ones have means the same as it does to an older binary. */
    private int activeLength;

    public Input(Version version) {
        this.version = version;
        version.follow(() -> activeVersion = version.active());
    }

    public void load(RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        Bytes.putInt64(bytes, KIND, kind.code() | (long) writerId << WRITER * Byte.SIZE);
        Request.copy(payload, offset, length, bytes, HEADER);
        readHeader(length);
    }

    /** The template of the request that a {@code FixRequest} or a {@code Once} carries, or 0 if it carries none. */
    public int cargoTemplateId() {
        int cargo = Envelope.cargoOffset(buffer, HEADER, length());
        return cargo == 0 ? 0 : Envelope.templateId(buffer, HEADER + cargo);
    }

    /** Puts that request in the place of its carrier, which has been transcribed whole by now. */
    public void unloadCargo() {
        int cargo = Envelope.cargoOffset(buffer, HEADER, length());
        int length = length() - cargo;
        System.arraycopy(bytes, HEADER + cargo, bytes, HEADER, length);
        readHeader(length);
    }

    public void overwrite(int blockOffset, long value) {
        Bytes.putInt64(bytes, BLOCK + blockOffset, value);
    }

    public void overwriteByte(int blockOffset, short value) {
        bytes[BLOCK + blockOffset] = (byte) value;
    }

    public void copyBlockTo(byte[] fields) {
        System.arraycopy(bytes, BLOCK, fields, 0, fields.length);
    }

    private void readHeader(int length) {
        blockLength = length - MessageHeaderDecoder.ENCODED_LENGTH;
        activeLength = version.blockLength(header.templateId());
        templateId = activeLength == ClusterVersions.ABSENT ? 0 : header.templateId();
        wellFramed = header.blockLength() == blockLength && header.schemaId() == MessageHeaderDecoder.SCHEMA_ID;
    }

    /** The record's number and time are not hashed with it, since they are in the state hash. */
    public void begin(Transcript transcript, long sequence, long timeNanos) {
        transcript.beginRecord(sequence, timeNanos, activeVersion, bytes, BLOCK + blockLength);
    }

    public boolean isWellFramed() {
        return wellFramed;
    }

    public int length() {
        return MessageHeaderDecoder.ENCODED_LENGTH + blockLength;
    }

    /** Means nothing unless the record is well framed. It is 0, which no message has, if the active version lacks the template. */
    public int templateId() {
        return templateId;
    }

    /** Whether this is a message of that template whose block has at least that many bytes. */
    public boolean isWhole(int templateId, int length) {
        return isWellFramed() && templateId() == templateId && holds(length);
    }

    /** Whether the block is well framed, and has exactly that many bytes, all of which the active version knows. */
    public boolean isExactly(int length) {
        return wellFramed && blockLength == length && activeLength >= length;
    }

    /** Is 0 for a request that has none. */
    public long observedAt() {
        return Envelope.observedAt(buffer, HEADER, length());
    }

    /** That of the request or its cargo, without its sign. It is 0 if there is none. */
    public long deadline() {
        return Envelope.deadline(buffer, HEADER, length());
    }

    /** Of the template, and of the block's bytes from the first offset up to the second. */
    public long hash(int from, int to) {
        return Rapidhash.of(bytes, BLOCK + from, to - from) + templateId;
    }

    public boolean holds(int length) {
        return Math.min(blockLength, activeLength) >= length;
    }

    public boolean isZeroFrom(int blockOffset) {
        for (int index = Math.min(blockOffset, activeLength); index < blockLength; index++) {
            if (bytes[BLOCK + index] != 0) {
                return false;
            }
        }
        return true;
    }

    /** Makes the fields that a later schema added read as 0, unless the block holds all of them. */
    public void zeroIfAbsent(int blockOffset, int fullLength) {
        if (!holds(fullLength)) {
            Arrays.fill(bytes, BLOCK + blockOffset, BLOCK + fullLength, (byte) 0);
        }
    }

    /** Points a decoder at the block for good, since every record is copied to the same place. */
    public <D> D bind(Wrap<D> decoder) {
        return decoder.wrap(buffer, BLOCK, 0, MessageHeaderDecoder.SCHEMA_VERSION);
    }

    public <R extends Request> R bindRequest(Function<byte[], R> reader) {
        R request = reader.apply(bytes);
        request.moveTo(HEADER);
        return request;
    }

    @FunctionalInterface
    public interface Wrap<D> {
        D wrap(DirectBuffer buffer, int offset, int blockLength, int version);
    }

    /** Generated enumerations list their valid values before {@code SBE_UNKNOWN}. */
    public static <E extends Enum<E>> boolean isValid(E value, E unknown) {
        return value.ordinal() < unknown.ordinal();
    }
}
