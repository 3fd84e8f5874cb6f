package meridian.sequencer.consensus;

import static meridian.sequencer.rejoin.Report.Flag.DISK_FULL;
import static meridian.sequencer.rejoin.Report.Flag.DISK_SHORT;
import static meridian.sequencer.rejoin.Report.Flag.RELAYS_FULL;
import static meridian.sequencer.rejoin.Report.Flag.RELAYS_SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.sequencer.rejoin.Report;
import org.junit.jupiter.api.Test;

class DiskOutlookTest {
    private final SiteReports sites = SiteReports.withAnArbiter("east");
    private final List<Integer> west = sites.ids("west");

    @Test
    void noMembersAreChosenWhoseDisksOrRelaysWouldLimitTheVenue() {
        assertThat(ledFromEastWith(sites.of("west")).whyWorseWith(west)).isEmpty();
        assertThat(ledFromEastWith(sites.of("west", RELAYS_FULL))
                        .whyWorseWith(west)
                        .orElseThrow())
                .endsWith("short of disk: the relays of west");
        assertThat(ledFromEastWith(sites.of("west", DISK_SHORT))
                        .whyWorseWith(west)
                        .orElseThrow())
                .endsWith("short of disk: west-sequencer-1, west-sequencer-2, west-sequencer-3");
    }

    @Test
    void aMinorityMayBeShortOfDisk() {
        DiskOutlook outlook = ledFromEastWith(sites.of("west", DISK_FULL, RELAYS_FULL));

        assertThat(outlook.whyWorseWith(sites.ids("east-sequencer-1", "east-sequencer-2", "west-sequencer-1")))
                .isEmpty();
    }

    @Test
    void theLeadDoesNotCrossToRelaysWithLessRoom() {
        List<Report> full = sites.of("west", RELAYS_FULL);
        List<Report> low = sites.of("west", RELAYS_SHORT);
        DiskOutlook lowHere =
                new DiskOutlook(sites.cluster(), sites.of("east", RELAYS_SHORT).get(0), low);

        assertThat(ledFromEastWith(low).whyWorseUnder(low.get(0))).isPresent();
        assertThat(lowHere.whyWorseUnder(low.get(0))).isEmpty();
        assertThat(lowHere.whyWorseUnder(full.get(0))).isPresent();
    }

    @Test
    void theArbiterJoinsBeforeASiteWhoseDisksAreFull() {
        DiskOutlook outlook = new DiskOutlook(
                sites.cluster(),
                sites.of("east").get(0),
                SiteReports.peersAmong(List.of(sites.of("east"), sites.of("west", DISK_FULL), sites.of("arbiter"))));
        List<Integer> everybody = sites.ids("east", "west", "arbiter");

        assertThat(outlook.whyWorseWith(everybody)).isEmpty();
        assertThat(new MemberSteps(
                                sites.voters(),
                                outlook.roomiestFirst(everybody),
                                everybody,
                                sites.voters().get(0))
                        .next())
                .contains(sites.ids("east", "arbiter"));
    }

    private DiskOutlook ledFromEastWith(List<Report> others) {
        return new DiskOutlook(
                sites.cluster(), sites.of("east").get(0), SiteReports.peersAmong(List.of(sites.of("east"), others)));
    }
}
