package meridian.sequencer.consensus;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/**
 * Decides which site a leader may take input at, when both sites vote. Any voter with the best log can win an election,
 * but a change of site costs every client its connection. So one that wins away from the venue's site hands the lead back, unless most
 * of that site's sequencers are gone. The arbiter always hands it on, and so does a leader whose site cannot trade while the other could.
 * Safety depends on none of this: see {@code docs/models/arbiter.pml}.
 * The consensus thread reviews; any thread may ask {@link #isAway}.
 */
final class VenueSite {
    /** How long the lead is offered to one site before the other has its turn. A site that answers may still be unable to win. */
    static final long TURN_NANOS = 2_000_000_000L;

    /** When all have just started, the members at the venue's site may still be replaying their logs. */
    static final long FIRST_TURN_NANOS = 10 * TURN_NANOS;

    /** Two seconds, or six in an idle venue, of which a pause of this member's own is no part. */
    static final int CRIPPLED_SURVEYS = 80;

    /** The nodes of the two sites do not start in step, which is no reason to move. */
    static final int STARTING_SURVEYS = 10 * CRIPPLED_SURVEYS;

    private final ClusterConfig cluster;
    private final NodeConfig self;
    private final boolean bothSitesVote;
    private final boolean isArbiter;
    private final List<String> sites;
    private final Consumer<String> onTrading;
    private volatile String venue;
    /** Until it has heard better, a member that has just started takes the last site that it knew for the venue, but does not say so. */
    private volatile boolean isKnown;

    private boolean hasBeenAble;
    private boolean offering;
    private long offeredNanos;
    private int crippledSurveys;

    /**
     * @param lastVenue the site at which the venue traded before this member started
     * @param onTrading is told, again and again, the site at which it trades now
     */
    VenueSite(ClusterConfig cluster, NodeConfig self, String lastVenue, Consumer<String> onTrading) {
        this.onTrading = onTrading;
        this.cluster = cluster;
        this.self = self;
        bothSitesVote = cluster.bothSitesVote();
        isArbiter = cluster.isArbiter(self);
        sites = cluster.sites();
        venue = bothSitesVote ? lastVenue : self.site();
        isKnown = !bothSitesVote;
    }

    /** Whether the venue is at another site than this member's, as far as it has heard. It then takes no input, even if it leads. */
    boolean isAway() {
        return !isKnown || !venue.equals(self.site());
    }

    /**
     * Once for each survey. Returns the site to which this member is to hand the lead, if it should.
     *
     * @param wasHandedTheLead whether the last leader chose it, as in a planned move
     */
    Optional<String> review(Report own, List<Report> inTouch, boolean wasHandedTheLead, long nowNanos) {
        if (!bothSitesVote) {
            return Optional.empty();
        }
        hasBeenAble |= own.is(Flag.SITE_COULD_TRADE);
        // While all nodes are being stopped, the lead may pass to a site that never trades.
        Stream.concat(Stream.of(own), inTouch.stream())
                .filter(member -> member.is(Flag.LEADS)
                        && member.term() >= own.term()
                        && !member.is(Flag.AWAY_FROM_VENUE)
                        && member.is(Flag.SITE_COULD_TRADE))
                .forEach(leader -> onTrading.accept(siteOf(leader)));
        if (!isKnown) {
            inTouch.stream()
                    .filter(peer -> !peer.is(Flag.AWAY_FROM_VENUE))
                    .findAny()
                    .ifPresent(peer -> settleAt(siteOf(peer)));
        }
        if (!own.is(Flag.LEADS)) {
            crippledSurveys = 0;
            inTouch.stream()
                    .filter(peer -> peer.is(Flag.LEADS) && !peer.is(Flag.AWAY_FROM_VENUE) && peer.term() >= own.term())
                    .forEach(leader -> settleAt(siteOf(leader)));
            return Optional.empty();
        }
        List<Report> everybody = Stream.concat(Stream.of(own), inTouch.stream()).toList();
        if (!isAway()) {
            return otherSiteIfCrippled(everybody);
        }
        List<String> able =
                sites.stream().filter(site -> hasMostVoters(site, everybody)).toList();
        if (!offering) {
            offering = true;
            offeredNanos = nowNanos;
        }
        long turn = (nowNanos - offeredNanos) / (isKnown ? TURN_NANOS : FIRST_TURN_NANOS);
        if (isArbiter) {
            Stream<String> inTurn = able.stream().filter(site -> site.equals(venue) == (turn % 2 == 0));
            return Stream.of(
                            inTurn,
                            able.stream(),
                            inTouch.stream().map(this::siteOf).filter(sites::contains))
                    .flatMap(choices -> choices)
                    .findFirst();
        } else if (venue.equals(self.site()) || wasHandedTheLead || turn > 0 || !able.contains(venue)) {
            settleAt(self.site());
            return Optional.empty();
        }
        return Optional.of(venue);
    }

    /** Those at the venue's site if there are any, and never an arbiter. */
    List<Report> preferredAmong(List<Report> successors) {
        if (!bothSitesVote) {
            return successors;
        }
        List<Report> atVenue = at(venue, successors);
        return atVenue.isEmpty()
                ? successors.stream()
                        .filter(peer -> sites.contains(siteOf(peer)))
                        .toList()
                : atVenue;
    }

    List<Report> at(String site, List<Report> peers) {
        return peers.stream().filter(peer -> siteOf(peer).equals(site)).toList();
    }

    private void settleAt(String site) {
        venue = site;
        isKnown = true;
        offering = false;
    }

    /** Only the other site's being better counts, since an election or a poisoned record stops the replicas of both. */
    private Optional<String> otherSiteIfCrippled(List<Report> everybody) {
        Optional<String> better = couldTrade(venue, everybody)
                ? Optional.empty()
                : sites.stream().filter(site -> couldTrade(site, everybody)).findFirst();
        crippledSurveys = better.isPresent() ? crippledSurveys + 1 : 0;
        return better.filter(site -> crippledSurveys >= (hasBeenAble ? CRIPPLED_SURVEYS : STARTING_SURVEYS));
    }

    private boolean couldTrade(String site, List<Report> everybody) {
        return hasMostVoters(site, everybody)
                && at(site, everybody).stream().anyMatch(report -> report.is(Flag.SITE_COULD_TRADE));
    }

    /** @param everybody this member's own report comes first */
    private boolean hasMostVoters(String site, List<Report> everybody) {
        List<Integer> voters = cluster.site(site).nodes(NodeRole.SEQUENCER).stream()
                .map(NodeConfig::id)
                .filter(everybody.get(0).membership()::contains)
                .toList();
        return 2
                        * everybody.stream()
                                .filter(report -> voters.contains(report.id()))
                                .count()
                > voters.size();
    }

    private String siteOf(Report peer) {
        return cluster.node(peer.id()).orElseThrow().site();
    }
}
