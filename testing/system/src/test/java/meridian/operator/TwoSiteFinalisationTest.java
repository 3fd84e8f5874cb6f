package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.platform.disk.DataFormat;
import meridian.protocol.version.KnownVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A promotion must not lose a finalisation that the old site's nodes know of. */
@Timeout(900)
class TwoSiteFinalisationTest {
    static final int NEXT = KnownVersions.ALL.newest() + 1;

    @Test
    void itBeginsAtTheStandbyAndFromThenOnCanOnlyBeFinished(@TempDir Path directory) throws IOException {
        try (TwoSites sites = onTheNextRelease(directory)) {
            Path east = sites.at(EAST).directory();
            activateTheNextVersion(sites);
            sites.at(WEST).process("west-sequencer-2").kill();
            sites.at(WEST).process("west-sequencer-3").kill();

            assertThat(Shell.on(east, "cluster-version --finalise " + NEXT).output())
                    .contains("most sequencers of the standby site must answer");

            var west = sites.at(WEST).cluster();
            west.action(west.node("west-sequencer-1"), "finalise-version", Map.of("version", Integer.toString(NEXT)));

            assertThat(DataFormat.finalVersion(west.node("west-sequencer-1").directory()))
                    .isEqualTo(NEXT);
            assertThat(Shell.on(east, "cluster-version --roll-back").output()).contains("Finish with --finalise");

            sites.startUntilReady(WEST);
            assertThat(sites.succeed(EAST, "cluster-version --finalise " + NEXT))
                    .contains("is final");
        }
    }

    @Test
    void oneThatAProgramSentAndAPromotionLostIsNotRolledBack(@TempDir Path directory) throws IOException {
        try (TwoSites sites = onTheNextRelease(directory)) {
            activateTheNextVersion(sites);
            long activated = sites.at(EAST).venue().presentSequence();
            Await.until(
                    "the standby",
                    PATIENCE,
                    () -> Await.unless(sites.status("west-relay-1").sequence() > activated, "it is behind"));
            sites.link.cut();
            sites.at(EAST).venue().request(operator -> operator.finaliseVersion(NEXT));
            sites.kill(EAST);
            sites.promote(WEST);

            assertThat(Shell.on(sites.at(WEST).directory(), "cluster-version --roll-back")
                            .output())
                    .contains("may have lost a finalisation", "east-sequencer-1");
        }
    }

    /** A witness proposes the Genesis, so the venue begins on this release's version. */
    static TwoSites onTheNextRelease(Path directory) throws IOException {
        Distribution next = ClusterVersionCommandTest.nextRelease(directory);
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1").with(next);
        TwoSites sites = new TwoSites(TwoSites.smallLayout(directory), Duration.ofMillis(2), launch);
        List<String> witnesses = List.of("east-matching-1", "east-matching-2", "east-matching-3");
        witnesses.forEach(witness -> sites.at(EAST).start(witness, Distribution.current()));
        sites.openAtEast();
        witnesses.forEach(witness -> sites.at(EAST).process(witness).stop());
        witnesses.forEach(witness -> sites.at(EAST).start(witness, next));
        sites.start(WEST);
        sites.startUntilReady(EAST);
        sites.startUntilReady(WEST);
        return sites;
    }

    private static void activateTheNextVersion(TwoSites sites) {
        Await.until("the activation", PATIENCE, () -> {
            Shell.Result result = Shell.on(sites.at(EAST).directory(), "cluster-version --activate " + NEXT);
            return Await.unless(result.status() == 0, result.output());
        });
    }
}
