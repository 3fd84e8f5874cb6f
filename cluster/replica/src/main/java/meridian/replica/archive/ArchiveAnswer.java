package meridian.replica.archive;

import java.nio.ByteOrder;
import meridian.platform.memory.WordSum;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.Envelope;
import meridian.protocol.links.ArchiveReplyDecoder;
import meridian.protocol.links.ArchiveReplyEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A frame from the server, which is an {@code ArchiveReply} of {@code links.xml}.
 * The checksum covers the stream and number that were asked for, and each message as it was when its page had just been verified.
 */
final class ArchiveAnswer {
    static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    static final int HEADER_BYTES = LinkMessages.HEADER_BYTES + ArchiveReplyEncoder.BLOCK_LENGTH;

    /** Answers no question. The number grows for as long as a search for this client gets on. */
    static final byte HEARTBEAT = 0;
    /** Consecutive, from the number asked for. */
    static final byte MESSAGES = 1;
    /** This server does not have it, and will not make it. The number is the next that it has, or {@code Long.MAX_VALUE}. */
    static final byte GONE = 2;
    /** This server cannot say yet. */
    static final byte LATER = 3;

    static final ArchiveQuestion NO_QUESTION = new ArchiveQuestion(0, 0, 0, 0);

    /** Enough for the longest replay that a front end asks for. */
    private static final int FULL_BYTES = 1 << 20;

    private static final int SHORT_BYTES = 4 << 10;

    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private final UnsafeBuffer page = new UnsafeBuffer(0, 0);
    private final LinkMessages messages = new LinkMessages();
    private final ArchiveReplyEncoder reply = new ArchiveReplyEncoder();
    private byte kind;
    private long checksum;
    private int length;

    ArchiveAnswer(byte kind, long number, ArchiveQuestion question) {
        begin(kind, number, question);
    }

    /** The offset and the length are those of its body. */
    static boolean isIntact(
            ArchiveReplyDecoder reply, DirectBuffer frame, int offset, int length, ArchiveQuestion question) {
        long sum = headerSum((byte) reply.kind(), reply.number(), question);
        int at = 0;
        while (at + Character.BYTES <= length) {
            int messageBytes = frame.getChar(offset + at, ORDER);
            at += Character.BYTES;
            if (messageBytes < Envelope.HEADER_BYTES || at + messageBytes > length) {
                return false;
            }
            sum = MessageSum.of(sum, 0, frame, offset + at, messageBytes);
            at += messageBytes;
        }
        return at == length && sum == reply.checksum();
    }

    /** Empties it, for the messages that this asks for. */
    ArchiveAnswer restartFor(ArchiveQuestion question) {
        return begin(MESSAGES, question.fromNumber(), question);
    }

    ArchiveAnswer begin(byte kind, long number, ArchiveQuestion question) {
        this.kind = kind;
        checksum = headerSum(kind, number, question);
        messages.begin(reply, frame, 0)
                .checksum(checksum)
                .number(number)
                .kind(kind)
                .maxQuestions(ArchiveServer.MAX_QUESTIONS);
        length = HEADER_BYTES;
        return this;
    }

    /** A copy that outlasts {@link #restartFor}, unless it would be large enough to burden the collector. */
    ArchiveAnswer copyIfShort() {
        if (length > SHORT_BYTES) {
            return this;
        }
        ArchiveAnswer copy = new ArchiveAnswer(kind(), 0, NO_QUESTION);
        copy.frame.putBytes(0, frame, 0, length);
        copy.length = length;
        return copy;
    }

    byte kind() {
        return kind;
    }

    void add(byte[] message, int offset, int messageLength) {
        page.wrap(message);
        checksum = MessageSum.of(checksum, 0, page, offset, messageLength);
        reply.checksum(checksum);
        frame.putChar(length, (char) messageLength, ORDER);
        frame.putBytes(length + Character.BYTES, message, offset, messageLength);
        length += Character.BYTES + messageLength;
    }

    boolean isFull() {
        return length >= FULL_BYTES;
    }

    void sendTo(Link link) {
        link.send(frame, 0, length);
    }

    private static long headerSum(byte kind, long number, ArchiveQuestion question) {
        long asked = WordSum.mix(WordSum.mix(1, question.stream()), question.fromNumber());
        return WordSum.mix(WordSum.mix(asked, kind), number);
    }
}
