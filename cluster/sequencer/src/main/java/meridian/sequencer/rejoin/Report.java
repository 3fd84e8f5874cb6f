package meridian.sequencer.rejoin;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import meridian.sequencer.peer.Lives;

/**
 * What a sequencer says about itself when a peer surveys it.
 *
 * @param last the end of the log that it really holds
 * @param epochNanos its wall clock
 * @param venueNanos the time that it would stamp
 * @param reach how well submitters reach it. More is better
 * @param fingerprint its fingerprint at the index that the question named, or {@link #NO_FINGERPRINT}
 * @param lives nothing that an earlier life than these has sent can change its term or log any more
 */
public record Report(
        int id,
        long term,
        Position last,
        Membership membership,
        Set<Flag> flags,
        long epochNanos,
        long venueNanos,
        long reach,
        long fingerprint,
        Lives lives) {
    public static final long NO_FINGERPRINT = 0;

    /** On the wire by ordinal: add at the end. */
    public enum Flag {
        /** It has finished its own survey, so its term covers every promise that it ever made. */
        SURVEYED,
        /** It holds all that it could have acknowledged, and may stand. */
        TRUSTED,
        /** It knows that its disk was empty or damaged, and has not caught up since. */
        LOST_DATA,
        LEADS,
        /** It has lost its leader. */
        LEADERLESS,
        /** Its stream is up to date and undisputed, so it would make a good leader. */
        CURRENT,
        /** Of some role, most of the submitters that reach it say that they reach no leader. */
        BETTER_REACHED,
        /** It could do without the leader: it makes a majority with the followers that answer it promptly. */
        WELL_LINKED,
        /** In the last few seconds it has given up the lead because its link was slow. */
        LED_SLOWLY,
        /** Entries have waited for its disk for a second, and none has been written. */
        DISK_STUCK,
        /** A majority of clocks has set its venue time, or that of the peer from which it took it. */
        TIME_AGREED,
        /** Its venue time runs on from a log's newest entry. */
        TIME_FROM_LOG,
        /** It has not compared the present end of its log with the relays, which it does only while nobody leads. */
        RELAYS_UNCHECKED,
        /** A relay holds records that its log would not give. */
        RELAY_AHEAD,
        /** Its process has applied a live leader's input, and has forgotten nothing since. */
        IN_TIMELINE,
        /** The cluster was founded on its disk, and it has yet to hear of any log with entries. */
        FOUNDER,
        /** An operator has overridden its survey, and no leader has taken input since. */
        OVERRIDDEN
    }

    public boolean is(Flag flag) {
        return flags.contains(flag);
    }

    /** By its own log. */
    public boolean isVoter() {
        return membership.voters().contains(id);
    }

    /** Whether it could win an election, and then write its term's first entry. */
    public boolean couldLead() {
        return isVoter() && !is(Flag.DISK_STUCK);
    }

    public String standing() {
        return "sequencer " + id + " in term " + term + " at " + last + ", " + membership + ", " + flags;
    }

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(
                2 * Integer.BYTES + 7 * Long.BYTES + membership.encodedBytes() + lives.encodedBytes());
        out.putInt(id).putLong(term);
        last.encode(out);
        membership.encode(out);
        out.putInt(flags.stream().mapToInt(flag -> 1 << flag.ordinal()).sum());
        out.putLong(epochNanos).putLong(venueNanos).putLong(reach);
        return lives.encode(out.putLong(fingerprint)).array();
    }

    public static Report decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Report(
                in.getInt(),
                in.getLong(),
                Position.decode(in),
                Membership.decode(in),
                decodeFlags(in.getInt()),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Lives.decode(in));
    }

    private static Set<Flag> decodeFlags(int bits) {
        Set<Flag> flags = EnumSet.allOf(Flag.class);
        flags.removeIf(flag -> (bits & 1 << flag.ordinal()) == 0);
        return flags;
    }
}
