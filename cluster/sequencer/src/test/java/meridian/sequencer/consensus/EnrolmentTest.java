package meridian.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import org.junit.jupiter.api.Test;

class EnrolmentTest {
    private final SiteReports sites = SiteReports.withAnArbiter("east").without("arbiter");

    @Test
    void aSecondSiteIsGivenItsVotesOnceAllItsSequencersAnswer() {
        assertThat(wanted(sites, sites.of("west"))).contains(sites.ids("east", "west"));
        assertThat(wanted(sites, sites.of("west-sequencer-1"))).isEmpty();
    }

    @Test
    void butNotWhileItsDisksWouldStopTheVenue() {
        assertThat(wanted(sites, sites.of("west", Flag.DISK_FULL))).isEmpty();
    }

    @Test
    void neitherSiteIsLeftWithAMajority() {
        SiteReports uneven = sites.without("west-sequencer-3");

        assertThat(wanted(uneven, uneven.of("west")))
                .contains(uneven.ids("east-sequencer-1", "east-sequencer-2", "west"));
    }

    @Test
    void sitesThatVoteAlikeAreLeftAlone() {
        SiteReports even = new SiteReports(sites.cluster(), sites.ids("east", "west"));

        assertThat(wanted(even, even.of("west"))).isEmpty();
    }

    private static Optional<List<Integer>> wanted(SiteReports sites, List<Report> atWest) {
        return Enrolment.wanted(
                sites.cluster(), sites.of("east").get(0), SiteReports.peersAmong(List.of(sites.of("east"), atWest)));
    }
}
