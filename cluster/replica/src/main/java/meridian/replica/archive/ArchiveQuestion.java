package meridian.replica.archive;

import meridian.platform.memory.WordSum;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.ArchiveReadDecoder;
import meridian.protocol.links.ArchiveReadEncoder;
import org.agrona.DirectBuffer;

/**
 * What a client asks of an archive. Answers come in the same order.
 *
 * @param producedBy the first message wanted came from this record or an earlier one
 */
record ArchiveQuestion(long stream, long fromNumber, int limit, long producedBy) {
    /** Null unless the frame is an intact question. */
    static ArchiveQuestion read(LinkMessages messages, DirectBuffer frame, int offset, int length) {
        if (messages.read(frame, offset, length) != ArchiveReadDecoder.TEMPLATE_ID) {
            return null;
        }
        ArchiveReadDecoder read = messages.as(new ArchiveReadDecoder());
        var question = new ArchiveQuestion(read.stream(), read.fromNumber(), read.maxMessages(), read.producedBy());
        return question.checksum() == read.checksum() ? question : null;
    }

    void sendTo(LinkMessages messages, Link link) {
        messages.begin(new ArchiveReadEncoder()).checksum(checksum()).stream(stream)
                .fromNumber(fromNumber)
                .producedBy(producedBy)
                .maxMessages(limit);
        messages.send(link);
    }

    private long checksum() {
        long from = WordSum.mix(WordSum.mix(1, stream), fromNumber);
        return WordSum.mix(WordSum.mix(from, producedBy), limit);
    }
}
