package meridian.replica.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import meridian.platform.Miniature;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.FilePartEncoder;
import meridian.protocol.links.NumberEncoder;
import meridian.protocol.links.NumbersEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The frame of an answer to another replica. It is used again and again, by one thread at a time. */
final class Reply {
    static final int BODY_BYTES = Miniature.size(2 << 20, 1 << 10);

    private final ByteBuffer frame =
            ByteBuffer.allocate(LinkMessages.HEADER_BYTES + BODY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final UnsafeBuffer bytes = new UnsafeBuffer(frame.array());
    private final LinkMessages messages = new LinkMessages();

    <E extends MessageEncoderFlyweight> E begin(E answer) {
        frame.clear().position(LinkMessages.HEADER_BYTES + answer.sbeBlockLength());
        return messages.begin(answer, bytes, 0);
    }

    void number(long number) {
        begin(new NumberEncoder()).number(number);
    }

    void numbers(long[] numbers) {
        begin(new NumbersEncoder());
        for (long number : numbers) {
            frame.putLong(number);
        }
    }

    void filePart(Path path, long fromByte, int mostBytes) {
        begin(new FilePartEncoder());
        if (mostBytes > 0 && mostBytes < frame.remaining()) {
            frame.limit(frame.position() + mostBytes);
        }
        try (FileChannel file = FileChannel.open(path)) {
            file.position(fromByte);
            for (int read = 0; read >= 0 && frame.hasRemaining(); ) {
                read = file.read(frame);
            }
            if (Files.notExists(path)) {
                throw new NoSuchFileException(path + " was retired, and may have been written over");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void sendOn(Link link) {
        link.send(bytes, 0, frame.position());
        link.flush();
    }
}
