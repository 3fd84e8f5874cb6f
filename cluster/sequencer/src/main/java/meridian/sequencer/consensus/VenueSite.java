package meridian.sequencer.consensus;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/**
 * Decides which site a leader may take input at, when both sites and an arbiter vote. Any voter with the best log can win an election,
 * but a change of site costs every client its connection. So one that wins away from the venue's site hands the lead back, unless most
 * of that site's sequencers are gone. The arbiter always hands it on, and so does a leader whose site cannot trade while the other could.
 * Safety depends on none of this: see {@code docs/models/arbiter.pml}.
 * The consensus thread reviews; any thread may ask {@link #isAway}.
 */
final class VenueSite {
    /** How long the lead is offered to one site before the other has its turn. A site that answers may still be unable to win. */
    static final long TURN_NANOS = 2_000_000_000L;

    /** Two seconds, or six in an idle venue, of which a pause of this member's own is no part. */
    static final int CRIPPLED_SURVEYS = 80;

    /** The nodes of the two sites do not start in step, which is no reason to move. */
    static final int STARTING_SURVEYS = 10 * CRIPPLED_SURVEYS;

    private final ClusterConfig cluster;
    private final NodeConfig self;
    private final boolean hasArbiter;
    private final boolean isArbiter;
    private final List<String> sites;
    private volatile String venue;
    /** Until it has heard better, a member that has just started takes the first site for the venue, but does not say so. */
    private volatile boolean isKnown;

    private boolean hasBeenAble;
    private boolean offering;
    private long offeredNanos;
    private int crippledSurveys;

    VenueSite(ClusterConfig cluster, NodeConfig self) {
        this.cluster = cluster;
        this.self = self;
        hasArbiter = cluster.hasArbiter();
        isArbiter = cluster.isArbiter(self);
        sites = cluster.sites();
        venue = hasArbiter ? sites.get(0) : self.site();
        isKnown = !hasArbiter;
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
        if (!hasArbiter) {
            return Optional.empty();
        }
        hasBeenAble |= own.is(Flag.SITE_COULD_TRADE);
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
        long turn = (nowNanos - offeredNanos) / TURN_NANOS;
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
        if (!hasArbiter) {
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
