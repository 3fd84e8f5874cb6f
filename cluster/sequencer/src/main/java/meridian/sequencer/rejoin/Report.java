package meridian.sequencer.rejoin;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.protocol.links.ReportWantedEncoder;
import meridian.protocol.links.SequencerReportDecoder;
import meridian.protocol.links.SequencerReportEncoder;
import meridian.protocol.sbe.DiskLevel;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.PeerFrame;

/**
 * What a sequencer says about itself when a peer surveys it.
 *
 * @param last the end of the log that it really holds
 * @param epochNanos its wall clock
 * @param venueNanos the time that it would stamp
 * @param reach how well submitters reach it. More is better
 * @param fingerprint its fingerprint at the index that the question named, or {@link #NO_FINGERPRINT}
 * @param lives nothing that an earlier life than these has sent can change its term or log any more
 * @param votersHeard how many it has been in touch with for some seconds, itself included; 0 from release 0.4.0
 * @param slowRate the records a second that it sequenced when its link was last slow; 0 from release 0.4.0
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
        Lives lives,
        StreamEnds ends,
        int votersHeard,
        long slowRate) {
    public static final long NO_FINGERPRINT = 0;

    /** One that gives no numbers of records. */
    public Report(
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
        this(
                id,
                term,
                last,
                membership,
                flags,
                epochNanos,
                venueNanos,
                reach,
                fingerprint,
                lives,
                StreamEnds.UNKNOWN,
                0,
                0);
    }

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
        /** Of some role, most of the submitters that reach it say that they reach no leader, or one says that its batches do not. */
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
        /** A relay holds records that its log would not give, or somebody has seen such records. */
        RELAY_AHEAD,
        /** Its process has applied a live leader's input, and has forgotten nothing since. */
        IN_TIMELINE,
        /** The cluster was founded on its disk, and it has yet to hear of any log with entries. */
        FOUNDER,
        /** An operator has overridden its survey, and no leader has taken input since. */
        OVERRIDDEN,
        /** Its directory is a copy, which may be old, and it has applied no live leader's input on it. */
        COPIED,
        /** A relay has not answered it, and so may hold records that its log would not give. */
        RELAY_SILENT,
        /** A relay may have lost records that it had passed on, so its answer does not show where the stream ended. */
        RELAY_FORGETFUL,
        /** It has passed over what a relay holds, because an operator has told it to go on without that relay. */
        RELAY_GIVEN_UP,
        /** Both sites vote, and the venue is at another site than this member's. It takes no input, even if it leads. */
        AWAY_FROM_VENUE,
        /** Both sites vote, and the front ends and replicas that reach this member from its own site could give outcomes. */
        SITE_COULD_TRADE,
        /** With {@link #RELAY_AHEAD}: no relay holds those records, and only a replica or a backup has seen them. */
        ONLY_SIGHTED,
        /** It knows of no relay at another site that is within {@code max_loss_ms} of it, so as a leader it would take no input. */
        WITHOUT_LEASE,
        /** Its own disk is low or full. */
        DISK_SHORT,
        DISK_FULL,
        /** The same for the relays of its site, without which that site could not be the venue. */
        RELAYS_SHORT,
        RELAYS_FULL
    }

    public DiskLevel ownDisk() {
        return levelBy(Flag.DISK_SHORT, Flag.DISK_FULL);
    }

    public DiskLevel relaysDisks() {
        return levelBy(Flag.RELAYS_SHORT, Flag.RELAYS_FULL);
    }

    private DiskLevel levelBy(Flag isShort, Flag isFull) {
        return is(isFull) ? DiskLevel.Full : is(isShort) ? DiskLevel.Low : DiskLevel.Ample;
    }

    public boolean is(Flag flag) {
        return flags.contains(flag);
    }

    boolean hasHeardEveryRelay() {
        return !is(Flag.RELAYS_UNCHECKED) && !is(Flag.RELAY_SILENT);
    }

    /** Whether some majority may be on copies of its directories, for all that these members say. */
    public static boolean showARestore(Membership members, List<Report> heard) {
        return !members.meetsEveryMajority(heard.stream()
                .filter(report -> !report.is(Flag.COPIED))
                .map(Report::id)
                .toList());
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

    public PeerFrame encode() {
        ByteBuffer body = ByteBuffer.allocate(membership.encodedBytes() + lives.encodedBytes());
        membership.encode(body);
        return PeerFrame.of(
                new SequencerReportEncoder(),
                report -> report.sequencerId(id)
                        .term(term)
                        .lastTerm(last.term())
                        .lastIndex(last.index())
                        .flags(flags.stream()
                                .mapToLong(flag -> 1L << flag.ordinal())
                                .sum())
                        .epochNanos(epochNanos)
                        .venueNanos(venueNanos)
                        .reach(reach)
                        .fingerprint(fingerprint)
                        .logSequence(ends.logSequence())
                        .relayId(ends.relayId())
                        .relaySequence(ends.relaySequence())
                        .votersHeard(votersHeard)
                        .slowRate(slowRate),
                lives.encode(body).array());
    }

    public static PeerFrame question(long fingerprintIndex) {
        return PeerFrame.of(new ReportWantedEncoder(), question -> question.fingerprintIndex(fingerprintIndex));
    }

    /** Empty if the peer has declined to report. */
    public static Optional<Report> decode(PeerFrame answer) {
        if (answer.template() != SequencerReportDecoder.TEMPLATE_ID) {
            return Optional.empty();
        }
        SequencerReportDecoder report = answer.as(new SequencerReportDecoder());
        ByteBuffer body = ByteBuffer.wrap(answer.body());
        return Optional.of(new Report(
                report.sequencerId(),
                report.term(),
                new Position(report.lastTerm(), report.lastIndex()),
                Membership.decode(body),
                decodeFlags(report.flags()),
                report.epochNanos(),
                report.venueNanos(),
                report.reach(),
                report.fingerprint(),
                Lives.decode(body),
                new StreamEnds(report.logSequence(), report.relayId(), report.relaySequence()),
                report.votersHeard(),
                report.slowRate()));
    }

    private static Set<Flag> decodeFlags(long bits) {
        Set<Flag> flags = EnumSet.allOf(Flag.class);
        flags.removeIf(flag -> (bits & 1L << flag.ordinal()) == 0);
        return flags;
    }
}
