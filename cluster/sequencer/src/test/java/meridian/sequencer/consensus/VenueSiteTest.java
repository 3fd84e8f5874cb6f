package meridian.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import org.junit.jupiter.api.Test;

class VenueSiteTest {
    private static final String ARBITER = "arbiter";
    private static final String E1 = "east-sequencer-1";
    private static final String E2 = "east-sequencer-2";
    private static final String E3 = "east-sequencer-3";
    private static final String W1 = "west-sequencer-1";
    private static final String W2 = "west-sequencer-2";
    private static final String W3 = "west-sequencer-3";

    private final List<String> traded = new ArrayList<>();
    private final ClusterConfig cluster = new ClusterLayout(Path.of("unused"))
            .nodes(NodeRole.SEQUENCER, 3)
            .nodes(NodeRole.RELAY, 1)
            .basePort(9000)
            .atTwoSites()
            .build();

    @Test
    void oneThatWinsAwayFromTheVenueHandsTheLeadBackButNotForEver() {
        VenueSite site = of(W1);

        assertThat(site.review(leader(W1), peers(E2, E3, W2, W3), false, 0)).contains("east");
        assertThat(site.isAway()).isTrue();

        assertThat(site.review(leader(W1), peers(E2, E3, W2, W3), false, VenueSite.TURN_NANOS))
                .isEmpty();
        assertThat(site.isAway()).isFalse();
    }

    @Test
    void itKeepsTheLeadIfMostOfThatSiteIsGoneOrTheLastLeaderChoseIt() {
        VenueSite afterALoss = of(W1);
        VenueSite afterAMove = of(W1);

        assertThat(afterALoss.review(leader(W1), peers(E3, W2, W3), false, 0)).isEmpty();
        assertThat(afterAMove.review(leader(W1), peers(E1, E2, E3, W2), true, 0))
                .isEmpty();

        assertThat(List.of(afterALoss, afterAMove)).noneMatch(VenueSite::isAway);
    }

    @Test
    void theVenueIsWhereALeaderWasLastHeardToTakeInput() {
        VenueSite site = of(E1);

        site.review(report(E1), List.of(report(W1, Flag.LEADS, Flag.AWAY_FROM_VENUE)), false, 0);
        assertThat(site.isAway()).isFalse();

        site.review(report(E1), List.of(leader(W1)), false, 0);
        assertThat(site.review(leader(E1), peers(E2, W2, W3), false, 0)).contains("west");
    }

    @Test
    void theArbiterOffersTheLeadToEachAbleSiteInTurnAndNeverKeepsIt() {
        VenueSite site = of(ARBITER);
        List<Report> both = peers(E2, E3, W1, W2);

        assertThat(site.review(leader(ARBITER), both, true, 0)).contains("east");
        assertThat(site.review(leader(ARBITER), peers(E3, W1, W2), true, 1)).contains("west");
        assertThat(site.review(leader(ARBITER), both, true, VenueSite.TURN_NANOS))
                .contains("west");
        assertThat(site.review(leader(ARBITER), both, true, 2 * VenueSite.TURN_NANOS))
                .contains("east");
        assertThat(site.isAway()).isTrue();
    }

    @Test
    void aLeaderHandsOverIfItsSiteHasLongLackedSequencersOrReplicasThatTheOtherHas() {
        List<Report> ableWest = List.of(report(W1, Flag.SITE_COULD_TRADE), report(W2));
        List<Report> withEast =
                Stream.concat(ableWest.stream(), peers(E2).stream()).toList();
        Report able = report(E1, Flag.LEADS, Flag.SITE_COULD_TRADE);

        assertThat(surveysUntilHandover(of(E1), able, ableWest)).isEqualTo(VenueSite.CRIPPLED_SURVEYS);
        assertThat(surveysUntilHandover(of(E1), leader(E1), withEast)).isEqualTo(VenueSite.STARTING_SURVEYS);

        VenueSite site = of(E1);
        assertThat(surveysUntilHandover(site, able, withEast)).isZero();
        assertThat(surveysUntilHandover(site, leader(E1), peers(E2, W1, W2))).isZero();
        assertThat(surveysUntilHandover(site, leader(E1), withEast)).isEqualTo(VenueSite.CRIPPLED_SURVEYS);
    }

    /** 0 if it never comes. */
    private static int surveysUntilHandover(VenueSite site, Report own, List<Report> peers) {
        for (int survey = 1; survey <= 2 * VenueSite.STARTING_SURVEYS; survey++) {
            if (site.review(own, peers, false, survey).equals(Optional.of("west"))) {
                return survey;
            }
        }
        return 0;
    }

    @Test
    void anOrdinaryHandoverStaysAtTheSiteAndNeverGoesToTheArbiter() {
        assertThat(of(E1).preferredAmong(peers(ARBITER, W1, E3))).isEqualTo(peers(E3));
        assertThat(of(E1).preferredAmong(peers(ARBITER, W1))).isEqualTo(peers(W1));
    }

    @Test
    void oneThatHasJustStartedGoesByItsPeersOrElseByTheClusterFile() {
        Report restartedToo = report(E2, Flag.AWAY_FROM_VENUE);
        VenueSite atAColdStart = justStarted(E1);

        assertThat(justStarted(E1).review(leader(E1), List.of(restartedToo, report(W1), report(W2)), false, 0))
                .contains("west");

        assertThat(atAColdStart.isAway()).isTrue();
        atAColdStart.review(leader(E1), List.of(restartedToo), false, 0);
        assertThat(atAColdStart.isAway()).isFalse();
    }

    @Test
    void afterARestartOfAllTheLeadGoesBackToWhereTheVenueTraded() {
        VenueSite site = new VenueSite(cluster, cluster.node(E1).orElseThrow(), "west", traded::add);
        List<Report> west = List.of(report(W1, Flag.AWAY_FROM_VENUE), report(W2, Flag.AWAY_FROM_VENUE));

        assertThat(site.review(report(E1, Flag.LEADS, Flag.AWAY_FROM_VENUE), west, false, 0))
                .contains("west");
        assertThat(site.review(report(E1, Flag.LEADS, Flag.AWAY_FROM_VENUE), west, false, 2 * VenueSite.TURN_NANOS))
                .contains("west");
    }

    @Test
    void onlyASiteThatLeadsAndCouldTradeIsRemembered() {
        VenueSite site = of(E1);

        site.review(report(E1), List.of(leader(W1), report(W2, Flag.SITE_COULD_TRADE)), false, 0);
        assertThat(traded).isEmpty();

        site.review(report(E1), List.of(report(W1, Flag.LEADS, Flag.SITE_COULD_TRADE)), false, 0);
        assertThat(traded).containsExactly("west");
    }

    /** One that knows east to be the venue. */
    private VenueSite of(String name) {
        VenueSite site = justStarted(name);
        site.review(report(name), List.of(leader(E3)), false, 0);
        return site;
    }

    private VenueSite justStarted(String name) {
        return new VenueSite(cluster, cluster.node(name).orElseThrow(), "east", traded::add);
    }

    private List<Report> peers(String... names) {
        return Stream.of(names).map(this::report).toList();
    }

    private Report leader(String name) {
        return report(name, Flag.LEADS);
    }

    private Report report(String name, Flag... flags) {
        Membership members =
                Membership.of(cluster.firstVoters().stream().map(NodeConfig::id).toList());
        int id = cluster.node(name).orElseThrow().id();
        return new Report(id, 1, Position.NONE, members, Set.of(flags), 0, 0, 0, 0, Lives.UNKNOWN);
    }
}
