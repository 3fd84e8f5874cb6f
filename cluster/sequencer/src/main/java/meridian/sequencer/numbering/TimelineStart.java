package meridian.sequencer.numbering;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.Flag;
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
 * @param witnesses those of the leader's site, in case it has been promoted
 */
public record TimelineStart(long timelineId, long clusterId, TimelineCause cause, List<Integer> witnesses) {
    private static final int WITNESSES = 2 * Long.BYTES + 1;

    /** The first cluster version in which a standby site can be promoted. */
    public static final int PROMOTION_VERSION = TimelineStartedEncoder.witnessesSinceVersion();

    public TimelineStart(long timelineId, long clusterId, TimelineCause cause) {
        this(timelineId, clusterId, cause, List.of());
    }

    /** Without what that version's entries cannot hold. */
    TimelineStart in(int version) {
        return version < PROMOTION_VERSION ? new TimelineStart(timelineId, clusterId, cause) : this;
    }

    /** A promotion has named its timeline in the checkpoint, and whichever leader comes first begins that one. No other names witnesses. */
    TimelineStart after(Timelines known, long lastSequence) {
        return known.beginsAfter(lastSequence)
                ? new TimelineStart(known.currentId(), clusterId, TimelineCause.Promoted, witnesses)
                : new TimelineStart(timelineId, clusterId, cause);
    }

    int bytes() {
        return WITNESSES + witnesses.size() * Short.BYTES;
    }

    void encode(MutableDirectBuffer out, int offset) {
        out.putLong(offset, timelineId);
        out.putLong(offset + Long.BYTES, clusterId);
        out.putByte(offset + 2 * Long.BYTES, (byte) cause.value());
        for (int i = 0; i < witnesses.size(); i++) {
            out.putShort(offset + WITNESSES + i * Short.BYTES, witnesses.get(i).shortValue());
        }
    }

    static TimelineStart decode(DirectBuffer in, int offset) {
        List<Integer> witnesses = new ArrayList<>();
        for (int at = offset + WITNESSES; at < in.capacity(); at += Short.BYTES) {
            witnesses.add((int) in.getShort(at));
        }
        return new TimelineStart(
                in.getLong(offset),
                in.getLong(offset + Long.BYTES),
                TimelineCause.get(in.getByte(offset + 2 * Long.BYTES)),
                witnesses);
    }

    /** The payload of the timeline's first record, in the entry's cluster version, given where its parent ends. */
    DirectBuffer message(int version, long parentId, long parentLastSequence, OptionalLong missedNanos) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + TimelineStartedEncoder.BLOCK_LENGTH]);
        TimelineStartedEncoder started = new TimelineStartedEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .timelineId(timelineId)
                .parentId(parentId)
                .cause(cause(parentId, parentLastSequence))
                .clusterId(clusterId)
                .unmeasured(missedNanos.isPresent() ? Flag.Yes : Flag.No)
                .missedNanos(missedNanos.orElse(0));
        for (int i = 0; i < witnesses.size(); i++) {
            started.witnesses(i, witnesses.get(i).shortValue());
        }
        return new UnsafeBuffer(message, 0, KnownVersions.ALL.cutTo(version, started));
    }

    private TimelineCause cause(long parentId, long parentLastSequence) {
        if (cause != TimelineCause.ColdStart || parentId != Timelines.NO_ID) {
            return cause;
        }
        return parentLastSequence == 0 ? TimelineCause.Founded : TimelineCause.Migrated;
    }
}
