package meridian.sequencer.numbering;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.protocol.version.KnownVersions;
import meridian.stream.block.Timelines;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A leader's decision to begin a timeline, which is the body of an {@link Entry} of its own.
 *
 * @param timelineId random and positive
 * @param cause as far as the leader knows. A cold start with no timeline before it is a founding or a migration
 */
public record TimelineStart(long timelineId, long clusterId, TimelineCause cause) {
    static final int BYTES = 2 * Long.BYTES + 1;

    void encode(MutableDirectBuffer out, int offset) {
        out.putLong(offset, timelineId);
        out.putLong(offset + Long.BYTES, clusterId);
        out.putByte(offset + 2 * Long.BYTES, (byte) cause.value());
    }

    static TimelineStart decode(DirectBuffer in, int offset) {
        return new TimelineStart(
                in.getLong(offset),
                in.getLong(offset + Long.BYTES),
                TimelineCause.get(in.getByte(offset + 2 * Long.BYTES)));
    }

    /** The payload of the timeline's first record, in the entry's cluster version, given where its parent ends. */
    DirectBuffer message(int version, long parentId, long parentLastSequence) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + TimelineStartedEncoder.BLOCK_LENGTH]);
        TimelineStartedEncoder started = new TimelineStartedEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .timelineId(timelineId)
                .parentId(parentId)
                .cause(cause(parentId, parentLastSequence))
                .clusterId(clusterId);
        return new UnsafeBuffer(message, 0, KnownVersions.ALL.cutTo(version, started));
    }

    private TimelineCause cause(long parentId, long parentLastSequence) {
        if (cause != TimelineCause.ColdStart || parentId != Timelines.NO_ID) {
            return cause;
        }
        return parentLastSequence == 0 ? TimelineCause.Founded : TimelineCause.Migrated;
    }
}
