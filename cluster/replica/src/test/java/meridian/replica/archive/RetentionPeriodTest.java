package meridian.replica.archive;

import static java.util.concurrent.TimeUnit.MINUTES;
import static meridian.protocol.Channel.CLEARING;
import static meridian.protocol.Channel.FEED;
import static meridian.protocol.Channel.RESPONSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.replica.archive.SimulatedArchives.Reading;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses and reports stay for the whole period, whatever the archive's size and the room on its disk. */
@Tag("slow")
class RetentionPeriodTest {
    private static final int AWAY = 1;
    private static final int BUSY = 2;
    private static final long FOUR_DAYS = TimeUnit.DAYS.toSeconds(4);
    private static final long PLENTY = 100L << 30;

    @TempDir
    Path directory;

    private SimulatedArchives venue;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyStayToTheLastSecondAndThenGo(boolean disksAreFull) {
        startOverfull();
        leaveFree(disksAreFull ? 0 : PLENTY);

        venue.runningSeconds = FOUR_DAYS;
        venue.runMillis(MINUTES.toMillis(2));
        venue.expectMessages(RESPONSE, AWAY, 1, 10);
        venue.expectMessages(CLEARING, AWAY, 1, 10);
        assertThat(venue.snapshotters[0].archive.files().needsHistoryAfter()).isZero();

        venue.runningSeconds++;
        venue.runMillis(5_000);
        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained).isEqualTo(11);
        assertThat(venue.read(CLEARING, AWAY, 1, 1).oldestRetained).isEqualTo(11);
        venue.expectMessages(RESPONSE, BUSY, 1, 32_000);
        assertThat(venue.snapshotters[0].archive.files().needsHistoryAfter()).isEqualTo(20);
    }

    @Test
    void marketDataGoesBySizeAlone() {
        startOverfull();

        assertThat(venue.read(FEED, BUSY, 1, 1).oldestRetained).isGreaterThan(1);
        assertThat(venue.snapshotters[0].gauge("market_data_bytes")).isBetween(7L << 17, 1L << 20);
        assertThat(venue.snapshotters[0].gauge("archive_bytes")).isGreaterThan(1 << 20);
    }

    @Test
    void aSmallArchiveKeepsThemLongerUnlessItsDiskIsLow() {
        venue = new SimulatedArchives(layout());
        for (int chunk = 0; chunk < 2; chunk++) {
            venue.produce(RESPONSE, AWAY, 10);
            venue.cut();
        }
        venue.runningSeconds = 100 * FOUR_DAYS;
        venue.runMillis(5_000);
        venue.expectMessages(RESPONSE, AWAY, 1, 20);

        leaveFree(0);
        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained).isEqualTo(11);
    }

    @Test
    void whatHasExpiredIsNotTakenForAGapAfterARestart() {
        startOverfull();
        venue.runningSeconds = FOUR_DAYS + 1;
        venue.runMillis(5_000);
        for (int index = 0; index < 2; index++) {
            venue.kill(index);
            venue.start(index);
        }
        venue.runMillis(5_000);

        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained).isEqualTo(11);
        assertThat(venue.snapshotters[0].archive.files().needsHistoryAfter()).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCoreWaitsBeforeTheDiskIsFullAndLosesNothing(boolean certified) {
        venue = new SimulatedArchives(layout().set(Setting.DISK_FULL_MB, 1));
        venue.certifiedAtMost = certified ? Long.MAX_VALUE : 0;
        venue.diskBytes = 4 << 20;
        while (venue.snapshotters[0].writer.hasRoom()) {
            venue.produce(RESPONSE, BUSY, 800);
            venue.runMillis(20);
            assertThat(venue.diskBytes - venue.snapshotters[0].usedBytes()).isGreaterThan(1 << 18);
        }
        venue.runMillis(MINUTES.toMillis(2));
        assertThat(venue.snapshotters[0].writer.hasRoom()).isFalse();
        assertThat(venue.snapshotters[0].node.admin().whyNotReady())
                .hasValueSatisfying(reason -> assertThat(reason).contains("waiting for room"));

        venue.certifiedAtMost = Long.MAX_VALUE;
        leaveFree(PLENTY);
        venue.cut();
        assertThat(venue.snapshotters[0].writer.hasRoom()).isTrue();
        venue.expectMessages(RESPONSE, BUSY, 1, venue.head);
    }

    @Test
    void aShorterPeriodGivesAWaitingCoreRoom() {
        venue = new SimulatedArchives(layout().set(Setting.DISK_FULL_MB, 1));
        overfill();
        leaveFree(0);
        assertThat(venue.snapshotters[0].writer.hasRoom())
                .as("market data goes first")
                .isTrue();
        leaveFree(0);
        assertThat(venue.snapshotters[0].writer.hasRoom()).isFalse();

        venue.runningSeconds = 3_600;
        venue.retentionSeconds = 60;
        venue.runMillis(5_000);
        assertThat(venue.snapshotters[0].writer.hasRoom()).isTrue();
    }

    /** As when both snapshotters replay a long absence, or the witnesses are too few to certify. */
    @Test
    void uncertifiedMarketDataKeepsToItsSizeToo() {
        startWithUncertifiedOutput();
        Reading early = venue.read(RESPONSE, AWAY, 1, 1);
        assertThat(List.of(early.next, early.oldestRetained)).containsExactly(1L, 0L);
        File[] marketData = venue.snapshotters[0]
                .node
                .config()
                .directory()
                .resolve("market-data")
                .toFile()
                .listFiles();
        assertThat(Stream.of(marketData).mapToLong(File::length).sum()).isBetween(7L << 17, 1L << 20);

        venue.certifiedAtMost = Long.MAX_VALUE;
        venue.runMillis(5_000);
        venue.expectMessages(RESPONSE, AWAY, 1, 10);
        assertThat(venue.read(FEED, BUSY, 1, 1).oldestRetained).isGreaterThan(1);
    }

    /** History goes on its word, and a power cut would undo a rename that was not forced. */
    @Test
    void aChunksNameIsOnTheDiskBeforeHistoryMayGoForIt() throws IOException {
        venue = new SimulatedArchives(layout());
        Path calls = directory.resolve("calls.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            venue.produce(RESPONSE, AWAY, 10);
            venue.cut();
            recording.dump(calls);
        }

        assertThat(venue.snapshotters[0].gauge("archived")).isEqualTo(venue.head);
        assertThat(RecordingFile.readAllEvents(calls))
                .extracting(call -> call.getString("path"))
                .contains(venue.snapshotters[0].files().get(0).getParent().toString());
    }

    /** The runbook goes by this gauge before the other disk is replaced. */
    @Test
    void aWipedArchiveDoesNotSayThatItHasNoGap() throws IOException {
        startOverfull();
        venue.kill(0);
        venue.kill(1);
        for (Path file : venue.snapshotters[0].files()) {
            Files.delete(file);
        }

        venue.start(0);
        venue.runMillis(5_000);

        assertThat(venue.snapshotters[0].gauge("archived_after")).isEqualTo(venue.head);
    }

    @Test
    void theySurviveARestartAndTheWipingOfEachSnapshotterInTurn() throws IOException {
        startOverfull();
        venue.kill(1);
        venue.start(1);

        for (int wiped = 0; wiped < 2; wiped++) {
            venue.kill(wiped);
            for (Path file : venue.snapshotters[wiped].files()) {
                Files.delete(file);
            }
            venue.start(wiped);
            venue.runMillis(30_000);
            assertThat(venue.snapshotters[wiped].gauge("archived_after")).isZero();
        }

        venue.expectMessages(RESPONSE, AWAY, 1, 10);
    }

    @Test
    void whatAFencedCoreHasLeftIsNeverServed() throws IOException {
        startWithUncertifiedOutput();

        venue.snapshotters[0].writer.close();

        assertThat(venue.snapshotters[0].files()).isEmpty();
    }

    /** It may serve again only once its core has had records, and the core waits for room. */
    @Test
    void anArchiveThatMayNotServeStillSeesThatThereIsRoom() {
        startWithUncertifiedOutput();
        leaveFree(0);
        assertThat(venue.snapshotters[0].writer.hasRoom()).isFalse();
        venue.mayServe = false;

        leaveFree(PLENTY);

        assertThat(venue.snapshotters[0].writer.hasRoom()).isTrue();
    }

    /** A chunk of this history would vouch for the older ones at the next start. */
    @Test
    void anArchiveThatMayNotServePublishesNothing() {
        startWithUncertifiedOutput();
        venue.mayServe = false;
        venue.certifiedAtMost = Long.MAX_VALUE;
        venue.runMillis(5_000);
        assertThat(venue.snapshotters[0].gauge("archived")).isZero();

        venue.mayServe = true;
        venue.runMillis(5_000);

        venue.expectMessages(RESPONSE, AWAY, 1, 10);
    }

    private void leaveFree(long bytes) {
        venue.diskBytes = venue.snapshotters[0].usedBytes() + bytes;
        venue.runMillis(5_000);
    }

    private void startWithUncertifiedOutput() {
        venue = new SimulatedArchives(layout());
        venue.certifiedAtMost = 0;
        venue.produce(RESPONSE, AWAY, 10);
        overfill();
    }

    /** Twenty messages for somebody who is away, and a second later more than the archive's size. */
    private void startOverfull() {
        venue = new SimulatedArchives(layout());
        venue.produce(RESPONSE, AWAY, 10);
        venue.produce(CLEARING, AWAY, 10);
        venue.cut();
        venue.runningSeconds++;
        overfill();
    }

    private ClusterLayout layout() {
        return new ClusterLayout(directory).set(Setting.OUTPUT_ARCHIVE_MB, 1);
    }

    /** With about twice the archive's size of each kind. */
    private void overfill() {
        for (int chunk = 0; chunk < 40; chunk++) {
            venue.produce(FEED, BUSY, 800);
            venue.produce(RESPONSE, BUSY, 800);
            venue.cut();
        }
        venue.runMillis(2_000);
    }
}
