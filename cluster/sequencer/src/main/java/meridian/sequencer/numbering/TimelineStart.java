package meridian.sequencer.numbering;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.stream.block.Timelines;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A leader's decision to begin a timeline, which is the body of an {@link Entry} of its own.
 *
 * @param timelineId random and positive
 * @param recordsGivenUp an operator has said that history ends here, whatever was acknowledged
 */
public record TimelineStart(long timelineId, long clusterId, boolean recordsGivenUp) {
    static final int BYTES = 2 * Long.BYTES + 1;

    void encode(MutableDirectBuffer out, int offset) {
        out.putLong(offset, timelineId);
        out.putLong(offset + Long.BYTES, clusterId);
        out.putByte(offset + 2 * Long.BYTES, (byte) (recordsGivenUp ? 1 : 0));
    }

    static TimelineStart decode(DirectBuffer in, int offset) {
        return new TimelineStart(
                in.getLong(offset), in.getLong(offset + Long.BYTES), in.getByte(offset + 2 * Long.BYTES) != 0);
    }

    /** The payload of the timeline's first record, given where its parent ends. */
    DirectBuffer message(long parentId, long parentLastSequence) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + TimelineStartedEncoder.BLOCK_LENGTH]);
        new TimelineStartedEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .timelineId(timelineId)
                .parentId(parentId)
                .cause(cause(parentId, parentLastSequence))
                .clusterId(clusterId);
        return message;
    }

    private TimelineCause cause(long parentId, long parentLastSequence) {
        if (recordsGivenUp) {
            return TimelineCause.RecordsGivenUp;
        } else if (parentId != Timelines.NO_ID) {
            return TimelineCause.ColdStart;
        }
        return parentLastSequence == 0 ? TimelineCause.Founded : TimelineCause.Migrated;
    }
}
