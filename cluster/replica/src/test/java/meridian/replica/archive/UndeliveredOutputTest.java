package meridian.replica.archive;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static meridian.protocol.Channel.CLEARING;
import static meridian.protocol.Channel.FEED;
import static meridian.protocol.Channel.RESPONSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Channel;
import meridian.replica.archive.SimulatedArchives.Reading;
import meridian.replica.peer.ArchivedFiles;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UndeliveredOutputTest {
    private static final int AWAY = 1;
    private static final int BUSY = 2;
    private static final int FIRM = 3;
    private static final int PRIMARY = 71;
    private static final int STANDBY = -72;
    private static final long RESERVE_BYTES = Setting.OUTPUT_RESERVE_MB.defaultValue() << 20;

    @TempDir
    Path directory;

    private SimulatedArchives venue;

    @Test
    void whatItsOwnerHasNotBeenSentOutlastsMarketData() {
        venue = new SimulatedArchives(layout());
        venue.produce(RESPONSE, AWAY, 10);
        venue.produce(CLEARING, AWAY, 10);

        overfill();

        assertThat(venue.read(FEED, BUSY, 1, 1).oldestRetained).isGreaterThan(1);
        venue.expectMessages(RESPONSE, AWAY, 1, 10);
        venue.expectMessages(CLEARING, AWAY, 1, 10);
    }

    @Test
    void whatHasBeenDeliveredGoesWithMarketData() throws IOException {
        venue = new SimulatedArchives(layout());
        venue.produce(RESPONSE, AWAY, 10);
        venue.produce(RESPONSE, BUSY, 10);
        venue.client.onDelivered(RESPONSE, AWAY, 0, 3, 6);
        venue.client.onDelivered(RESPONSE, BUSY, 0, 1, 10);

        overfill();

        venue.expectMessages(RESPONSE, AWAY, 1, 2);
        assertThat(venue.read(RESPONSE, AWAY, 3, 1).oldestRetained).isEqualTo(7);
        venue.expectMessages(RESPONSE, AWAY, 7, 10);
        assertThat(venue.read(RESPONSE, BUSY, 1, 1).oldestRetained).isEqualTo(11);
        assertThat(venue.snapshotters[0].files())
                .as("chunks with nothing left do not pile up")
                .filteredOn(file -> file.toString().endsWith(".undelivered"))
                .hasSize(2);
    }

    @Test
    void aReportStaysUntilEachOfTheFirmsEnginesHasIt() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 1, 4);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 10);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 5, 10);
        assertThat(venue.read(CLEARING, FIRM, 1, 1).oldestRetained).isEqualTo(5);
    }

    @Test
    void evenOneThatHasBeenAwaySinceBeforeTheSnapshottersRestarted() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.cut();
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 0, 0);
        venue.runMillis(5_000);
        for (int each = 0; each < 2; each++) {
            venue.kill(each);
            venue.start(each);
        }
        venue.runMillis(5_000);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 10);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 1, 10);
    }

    @Test
    void orSinceBeforeTheirDisksWereReplacedInTurn() throws IOException {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.cut();
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 1, 10);
        venue.runMillis(5_000);
        for (int each = 0; each < 2; each++) {
            venue.kill(each);
            Path chunks = venue.snapshotters[each].files().get(0).getParent();
            IoUtil.delete(chunks.toFile(), false);
            IoUtil.delete(chunks.resolveSibling("output-engines").toFile(), false);
            venue.start(each);
            venue.runMillis(30_000);
        }
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 20);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 11, 20);
    }

    @Test
    void orThatIsOneOfTooManyToTellApart() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        for (int engine = 1; engine <= 100; engine++) {
            venue.client.onDelivered(CLEARING, FIRM, engine, 1, engine == 50 ? 4 : 10);
        }

        overfill();

        venue.expectMessages(CLEARING, FIRM, 5, 10);
    }

    @Test
    void orThatCameAndWentWhileBothSnapshottersWereAway() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.cut();
        venue.kill(0);
        venue.kill(1);
        venue.runMillis(5_000);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 0, 0);
        venue.runMillis(MINUTES.toMillis(5));
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 0, 0);
        venue.start(0);
        venue.start(1);
        venue.runMillis(1_000);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 10);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 1, 10);
    }

    @Test
    void orThatLeftAnHourBeforeBothDisksWereLostAtOnce() throws IOException {
        venue = new SimulatedArchives(layout());
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, -1, -1);

        expectReportsToBeKeptAfterBothDisksAreLost();
    }

    @Test
    @ExpectedToFail(value = "F21: engines are not in the stream", withExceptions = AssertionError.class)
    void orWhoseReplicaHasRestartedAsWell() throws IOException {
        venue = new SimulatedArchives(layout());
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, -1, -1);
        venue.runMillis(5_000);
        venue.restartClient();

        expectReportsToBeKeptAfterBothDisksAreLost();
    }

    private void expectReportsToBeKeptAfterBothDisksAreLost() throws IOException {
        venue.produce(CLEARING, FIRM, 10);
        venue.cut();
        venue.runMillis(HOURS.toMillis(1));
        for (int each = 0; each < 2; each++) {
            venue.kill(each);
            Path chunks = venue.snapshotters[each].files().get(0).getParent();
            IoUtil.delete(chunks.toFile(), false);
            IoUtil.delete(chunks.resolveSibling("output-engines").toFile(), false);
        }
        venue.start(0);
        venue.start(1);
        venue.runMillis(5_000);
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 20);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 11, 20);
    }

    /** Each connection logged on at one number, and was still open when the stream had reached another. */
    @ParameterizedTest
    @CsvSource({"1, 4, 2, 10", "2, 4, 1, 10", "3, 3, 1, 10"})
    void orThatWasConnectedBesideItsPrimaryUnderOneName(long logon, long heard, long primarysLogon, long primaryHeard) {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.cut();
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -logon, -heard);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -primarysLogon, -primaryHeard);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 10);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 5, 10);
    }

    @Test
    void orWhoseNameHasAskedForWhatItHadGivenAReceiptFor() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 4);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 0, -4);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 4, 10);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 5, 10);
    }

    @Test
    void butOneEngineThatMovesIsNotTakenForTwo() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -1, -6);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 4);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -7, -7);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 0, -5);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -1, -6); // Its first front end has yet to see that it left.
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -7, -10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 5, 10);

        overfill();

        assertThat(venue.read(CLEARING, FIRM, 1, 1).oldestRetained).isEqualTo(11);
    }

    @Test
    void norIsOneWhoseNamesakeHasStayedAwayForADay() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -2, -4);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -1, -9);
        venue.runMillis(5_000);
        overfill();
        venue.venueAheadNanos = HOURS.toNanos(25);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -1, -10);
        venue.runMillis(MINUTES.toMillis(61));

        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, -1, -20);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 20);
        overfill();

        assertThat(venue.read(CLEARING, FIRM, 11, 1).oldestRetained).isEqualTo(21);
    }

    /** Number 7 repeats report 3, and holds only that number. */
    @ParameterizedTest
    @CsvSource({"6, 3", "7, 8"})
    void aReportStaysWhileAnEngineLacksItsRepeat(long primaryHas, long oldestKept) {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, primaryHas);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 3, -7);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 1, 10);

        overfill();

        assertThat(venue.read(CLEARING, FIRM, 1, 1).oldestRetained).isEqualTo(oldestKept);
        venue.expectMessages(CLEARING, FIRM, oldestKept, 10);
    }

    @Test
    @ExpectedToFail(value = "F22: a repeat holds only its report's number", withExceptions = AssertionError.class)
    void evenIfItIsRejectedOnlyAfterItWasThinned() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 6);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 6);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 1, 6);
        overfill();

        venue.produce(CLEARING, FIRM, 1);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 3, -7);

        venue.expectMessages(CLEARING, FIRM, 3, 3);
    }

    /** This is also all that one engine says as it reads on. */
    @Test
    @ExpectedToFail(
            value = "F21: engines with the same SenderCompID count as one",
            withExceptions = AssertionError.class)
    void orThatGoesByItsPrimarysName() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        int standby = PRIMARY;
        venue.client.onDelivered(CLEARING, FIRM, standby, 1, 4);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 10);

        overfill();

        venue.expectMessages(CLEARING, FIRM, 5, 10);
    }

    @Test
    void butNothingIsKeptForOneThatHasStayedAwayForADay() {
        venue = new SimulatedArchives(layout());
        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 1, 4);
        venue.runMillis(5_000);
        overfill();
        venue.venueAheadNanos = HOURS.toNanos(25);
        venue.runMillis(MINUTES.toMillis(61));

        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 20);
        overfill();

        assertThat(venue.read(CLEARING, FIRM, 11, 1).oldestRetained).isEqualTo(21);
    }

    @Test
    void itGoesAfterADayAndAnHourAfterTheAlertWhateverVenueTimeDoes() {
        startWithUndeliveredOutput();
        venue.venueAheadNanos = HOURS.toNanos(22);
        venue.runMillis(5_000);
        assertThat(atRisk()).isFalse();

        venue.venueAheadNanos = HOURS.toNanos(1_000);
        venue.runMillis(MINUTES.toMillis(59));
        assertThat(atRisk()).isTrue();
        venue.expectMessages(RESPONSE, AWAY, 1, 10);

        venue.runMillis(MINUTES.toMillis(2));
        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained).isEqualTo(11);
        assertThat(atRisk()).isFalse();
    }

    @ParameterizedTest(name = "restarted: {0}")
    @ValueSource(booleans = {false, true})
    void whatIsThinnedDuringAReplayHasItsWholeDay(boolean restarted) {
        venue = new SimulatedArchives(layout());
        venue.produce(RESPONSE, BUSY, 10);
        venue.cut();
        venue.coreBehindNanos = HOURS.toNanos(20);
        overfill();
        for (int each = 0; restarted && each < 2; each++) {
            venue.kill(each);
            venue.start(each);
        }
        venue.coreBehindNanos = 0;
        venue.runMillis(5_000);

        venue.venueAheadNanos = HOURS.toNanos(21);
        venue.runMillis(MINUTES.toMillis(61));
        venue.expectMessages(RESPONSE, BUSY, 1, 10);

        venue.venueAheadNanos = HOURS.toNanos(25);
        venue.runMillis(MINUTES.toMillis(61));
        assertThat(venue.read(RESPONSE, BUSY, 1, 1).oldestRetained).isEqualTo(11);
    }

    @Test
    void anEngineThatIsHeardOfDuringAReplayHasItsWholeDayToo() {
        startWithUndeliveredOutput();
        venue.venueAheadNanos = HOURS.toNanos(22);
        venue.coreBehindNanos = HOURS.toNanos(30);
        venue.runMillis(5_000);
        venue.client.onDelivered(CLEARING, FIRM, STANDBY, 0, 0);
        venue.runMillis(5_000);
        venue.coreBehindNanos = 0;
        venue.runMillis(5_000);
        venue.venueAheadNanos = HOURS.toNanos(25);
        venue.runMillis(MINUTES.toMillis(61));

        venue.produce(CLEARING, FIRM, 10);
        venue.client.onDelivered(CLEARING, FIRM, PRIMARY, 1, 10);
        overfill();

        venue.expectMessages(CLEARING, FIRM, 1, 10);
    }

    @Test
    void whatHasGoneOnPurposeIsNotTakenForAGapAfterARestart() {
        startWithUndeliveredOutput();
        venue.venueAheadNanos = HOURS.toNanos(25);
        venue.runMillis(MINUTES.toMillis(61));

        for (int each = 0; each < 2; each++) {
            venue.kill(each);
            venue.start(each);
        }
        venue.runMillis(5_000);

        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained).isEqualTo(11);
    }

    @Test
    void nobodyIsAlertedToWhatHasBeenDeliveredSince() {
        startWithUndeliveredOutput();
        venue.client.onDelivered(RESPONSE, AWAY, 0, 1, 10);
        venue.runMillis(500);

        venue.venueAheadNanos = HOURS.toNanos(25);
        venue.runMillis(5_000);

        assertThat(atRisk()).isFalse();
        assertThat(venue.snapshotters[0].gauge("undelivered_chunks_dropped")).isZero();
        assertThat(venue.snapshotters[0].gauge("undelivered_bytes")).isZero();
    }

    @Test
    void aDiskThatFillsRaisesTheAlertThenTakesAllElseAndOnlyThenTheUndelivered() {
        startWithUndeliveredOutput();
        long oldestFeed = venue.read(FEED, BUSY, 1, 1).oldestRetained;

        leaveFree(3 * RESERVE_BYTES);
        assertThat(atRisk()).isTrue();
        assertThat(venue.read(FEED, BUSY, 1, 1).oldestRetained).isEqualTo(oldestFeed);

        leaveFree(RESERVE_BYTES - 300_000);
        venue.runMillis(MINUTES.toMillis(2));
        assertThat(venue.read(FEED, BUSY, 1, 1).oldestRetained).isGreaterThan(oldestFeed);
        venue.expectMessages(RESPONSE, AWAY, 1, 10);

        leaveFree(0);
        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained).isEqualTo(11);
        assertThat(venue.snapshotters[0].gauge("undelivered_chunks_dropped")).isEqualTo(1);
    }

    @Test
    void whatWasDroppedForRoomIsCopiedBackOnceThereIsRoom() {
        startWithUndeliveredOutput();
        leaveFree(100 * RESERVE_BYTES);
        venue.junkBytes[0] = 100 * RESERVE_BYTES;
        venue.runMillis(5_000);
        assertThat(venue.snapshotters[0].gauge("undelivered_chunks_dropped")).isOne();

        venue.junkBytes[0] = 0;
        venue.runMillis(30_000);
        venue.kill(1);

        venue.expectMessages(RESPONSE, AWAY, 1, 10);
    }

    @ParameterizedTest(name = "restarted: {0}")
    @ValueSource(booleans = {false, true})
    void orCountsAsAGapThatAReplayCanFill(boolean restarted) {
        startWithUndeliveredOutput();
        leaveFree(0);
        if (restarted) {
            venue.kill(0);
            venue.start(0);
            venue.runMillis(5_000);
        }
        ArchivedFiles files = venue.snapshotters[0].archive.files();
        assertThat(files.needsHistoryAfter())
                .as("a disk that stays full holds no history back")
                .isEqualTo(venue.head);
        assertThat(files.givenUpThrough())
                .as("what keeps the other from replaying")
                .isZero();

        leaveFree(2 * RESERVE_BYTES);

        assertThat(files.needsHistoryAfter()).isZero();
        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained)
                .as("it is not gone")
                .isZero();
    }

    @Test
    @ExpectedToFail(value = "R28: what every snapshotter drops for room is gone", withExceptions = AssertionError.class)
    void itIsNotGoneWhileEveryDiskIsFull() {
        startWithUndeliveredOutput();
        venue.expectMessages(RESPONSE, AWAY, 1, 10);

        leaveFree(0);

        assertThat(venue.read(RESPONSE, AWAY, 1, 1).oldestRetained)
                .as("the number before which its owner is told that all is gone")
                .isZero();
        assertThat(venue.snapshotters[0].archive.files().needsHistoryAfter()).isZero();
    }

    @ParameterizedTest(name = "{0} chunks")
    @ValueSource(ints = {2, 30})
    void aReplayOfOlderOutputPushesOutNothingNewer(int chunks) {
        startWithUndeliveredOutput();
        leaveFree(0);
        leaveFree(100 * RESERVE_BYTES);
        venue.produce(RESPONSE, BUSY, 10);
        overfill();
        venue.kill(1);

        ArchiveWriter replay = venue.snapshotters[0].archive.writerAfter(0, SimulatedArchives::stampAt);
        Random bits = new Random(1);
        UnsafeBuffer message = new UnsafeBuffer(new byte[SimulatedArchives.MESSAGE_BYTES]);
        for (long sequence = 1; sequence <= 800L * chunks; sequence++) {
            bits.nextBytes(message.byteArray());
            message.putLong(8, sequence);
            replay.onOutput(RESPONSE, AWAY, sequence, message, 0, message.capacity());
            if (sequence % 800 == 0) {
                replay.cut(sequence);
                venue.runMillis(100);
            }
        }
        leaveFree(0);

        venue.expectMessages(RESPONSE, BUSY, 1, 10);
    }

    /** Upkeep looks at the room only once a second. */
    @Test
    void aFastReplayDoesNotFillTheDisk() throws IOException {
        int chunks = 100;
        venue = new SimulatedArchives(layout().set(Setting.OUTPUT_RESERVE_MB, 1));
        for (int chunk = 0; chunk < chunks; chunk++) {
            venue.produce(RESPONSE, AWAY, 800);
            venue.cut();
        }
        overfill();
        venue.kill(1);
        venue.diskBytes = 0;
        venue.runMillis(5_000);
        leaveFree(2 << 20);

        ArchiveWriter replay = venue.snapshotters[0].archive.writerAfter(0, SimulatedArchives::stampAt);
        Random bits = new Random(1);
        UnsafeBuffer message = new UnsafeBuffer(new byte[SimulatedArchives.MESSAGE_BYTES]);
        for (long sequence = 1; sequence <= 800L * chunks && replay.hasRoom(); sequence++) {
            bits.nextBytes(message.byteArray());
            message.putLong(8, sequence);
            replay.onOutput(RESPONSE, AWAY, sequence, message, 0, message.capacity());
            if (sequence % 800 == 0) {
                replay.cut(sequence);
                venue.runMillis(5);
                long written = venue.snapshotters[0].files().stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum();
                assertThat(written).as("bytes on the disk").isLessThan(venue.diskBytes);
                // The simulated disk does not count uncertified files by itself.
                venue.junkBytes[0] = written - venue.snapshotters[0].usedBytes();
            }
        }
    }

    /** With more room for whole chunks than the disk has, and nothing held that is owed. Responses may go here, or the core would wait. */
    @ParameterizedTest
    @EnumSource(names = {"FEED", "RESPONSE"})
    void norDoesAnyReplayOfAGapThoughItRunsToItsEnd(Channel channel) throws IOException {
        int chunks = 160;
        venue = new SimulatedArchives(layout().set(Setting.OUTPUT_ARCHIVE_MB, 8)
                .set(Setting.OUTPUT_RESERVE_MB, 3)
                .set(Setting.DROP_UNARCHIVED_HISTORY, channel == RESPONSE ? 1 : 0));
        venue.kill(0);
        venue.kill(1);
        venue.head = 800L * chunks;
        venue.start(0);
        venue.produce(FEED, BUSY, 10);
        venue.cut();
        venue.snapshotters[0].writer.close();
        leaveFree(6 << 20);

        ArchiveWriter replay = venue.snapshotters[0].archive.writerAfter(0, SimulatedArchives::stampAt);
        Random bits = new Random(1);
        UnsafeBuffer message = new UnsafeBuffer(new byte[SimulatedArchives.MESSAGE_BYTES]);
        for (long sequence = 1; sequence <= 800L * chunks; sequence++) {
            bits.nextBytes(message.byteArray());
            message.putLong(8, sequence);
            replay.onOutput(channel, AWAY, sequence, message, 0, message.capacity());
            if (sequence % 800 == 0) {
                replay.cut(sequence);
                int waitedMillis = 0;
                do {
                    venue.runMillis(5);
                    replay.advance(sequence, 0);
                    long written = venue.snapshotters[0].files().stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum();
                    assertThat(written).as("bytes on the disk").isLessThan(venue.diskBytes - (1 << 19));
                    venue.junkBytes[0] = written - venue.snapshotters[0].usedBytes();
                    assertThat(waitedMillis += 5).isLessThan(5_000);
                } while (!replay.hasRoom());
            }
        }
    }

    /** Upkeep makes no room while the disk has its reserve. */
    @Test
    void butItDoesNotWaitWhileASmallReserveIsFree() {
        venue = new SimulatedArchives(new ClusterLayout(directory).set(Setting.OUTPUT_RESERVE_MB, 20));
        venue.kill(0);
        venue.kill(1);
        venue.head = 800;
        venue.start(0);
        venue.produce(FEED, BUSY, 10);
        venue.cut();
        venue.snapshotters[0].writer.close();
        leaveFree(21 << 20);

        ArchiveWriter replay = venue.snapshotters[0].archive.writerAfter(0, SimulatedArchives::stampAt);
        replay.cut(800);
        venue.runMillis(5_000);

        assertThat(replay.hasRoom()).isTrue();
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

        assertThat(venue.snapshotters[0].archive.files().needsHistoryAfter()).isEqualTo(venue.head);
        assertThat(RecordingFile.readAllEvents(calls))
                .extracting(call -> call.getString("path"))
                .contains(venue.snapshotters[0].files().get(0).getParent().toString());
    }

    /** The runbook goes by this gauge before the other disk is replaced. */
    @Test
    void aWipedArchiveDoesNotSayThatItHasNoGap() throws IOException {
        startWithUndeliveredOutput();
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
    void itSurvivesARestartAndTheWipingOfEachSnapshotterInTurn() throws IOException {
        startWithUndeliveredOutput();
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
    void aChunkFoundDamagedAsItIsThinnedIsMendedFromTheOtherSnapshotter() throws IOException {
        venue = new SimulatedArchives(layout());
        venue.produce(RESPONSE, AWAY, 10);
        venue.cut();
        SimulatedArchives.flipBit(venue.snapshotters[0].files().get(0), 0.3);

        overfill();
        venue.kill(1);

        venue.expectMessages(RESPONSE, AWAY, 1, 10);
        assertThat(venue.snapshotters[0].gauge("archive_unmended")).isZero();
    }

    /** As when both snapshotters replay a long absence, or the witnesses are too few to certify. */
    @Test
    void itOutlastsMoreUncertifiedOutputThanTheArchiveHolds() {
        startWithUncertifiedOutput();
        Reading early = venue.read(RESPONSE, AWAY, 1, 1);
        assertThat(List.of(early.next, early.oldestRetained)).containsExactly(1L, 0L);

        venue.certifiedAtMost = Long.MAX_VALUE;
        venue.runMillis(5_000);

        venue.expectMessages(RESPONSE, AWAY, 1, 10);
        assertThat(venue.read(FEED, BUSY, 1, 1).oldestRetained).isGreaterThan(1);
    }

    @Test
    void whatAFencedCoreHasLeftOfItIsNeverServed() throws IOException {
        startWithUncertifiedOutput();

        venue.snapshotters[0].writer.close();

        assertThat(venue.snapshotters[0].files()).isEmpty();
    }

    @Test
    void whileItIsUncertifiedItStillRaisesTheAlertAndMakesWayOnAFullDisk() {
        startWithUncertifiedOutput(layout().set(Setting.DROP_UNARCHIVED_HISTORY, 1));

        leaveFree(3 * RESERVE_BYTES);
        assertThat(atRisk()).isTrue();
        assertThat(venue.snapshotters[0].gauge("undelivered_chunks_dropped")).isZero();

        leaveFree(0);
        assertThat(venue.snapshotters[0].gauge("undelivered_chunks_dropped")).isOne();
    }

    /** As when the stream has filled the disk while no snapshotter ran, and only enough has been freed for the nodes to start. */
    @Test
    void byDefaultTheCoreWaitsForRoomInstead() {
        startWithUncertifiedOutput();
        leaveFree(RESERVE_BYTES * 3 / 4);
        venue.runMillis(MINUTES.toMillis(2));
        leaveFree(0);
        assertThat(venue.snapshotters[0].gauge("undelivered_chunks_dropped")).isZero();
        assertThat(venue.snapshotters[0].writer.hasRoom()).isFalse();
        assertThat(venue.snapshotters[0].node.admin().whyNotReady())
                .hasValueSatisfying(reason -> assertThat(reason).contains("waiting for room"));

        leaveFree(100 * RESERVE_BYTES);
        assertThat(venue.snapshotters[0].writer.hasRoom()).isTrue();
        venue.certifiedAtMost = Long.MAX_VALUE;
        venue.runMillis(5_000);

        venue.expectMessages(RESPONSE, AWAY, 1, 10);
    }

    /** It may serve again only once its core has had records, and the core waits for room. */
    @Test
    void anArchiveThatMayNotServeStillSeesThatThereIsRoom() {
        startWithUncertifiedOutput();
        leaveFree(0);
        assertThat(venue.snapshotters[0].writer.hasRoom()).isFalse();
        venue.mayServe = false;

        leaveFree(100 * RESERVE_BYTES);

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

    @Test
    void aClientThatSendsNoReceiptsDoesNotFillTheDisk() {
        venue = new SimulatedArchives(layout().set(Setting.OUTPUT_RESERVE_MB, 1));
        venue.diskBytes = 4 << 20;

        for (int chunk = 0; chunk < 250; chunk++) {
            venue.produce(RESPONSE, BUSY, 800);
            venue.cut();
            assertThat(venue.diskBytes - venue.snapshotters[0].usedBytes()).isGreaterThan(1 << 18);
        }

        assertThat(atRisk()).isTrue();
        assertThat(venue.read(RESPONSE, BUSY, 1, 1).oldestRetained)
                .as("what is kept is more than the archive's own size")
                .isBetween(2L, 200 * 800L);
    }

    private void startWithUncertifiedOutput() {
        startWithUncertifiedOutput(layout());
    }

    private void startWithUncertifiedOutput(ClusterLayout layout) {
        venue = new SimulatedArchives(layout);
        venue.certifiedAtMost = 0;
        venue.produce(RESPONSE, AWAY, 10);
        overfill();
    }

    private void startWithUndeliveredOutput() {
        venue = new SimulatedArchives(layout());
        venue.produce(RESPONSE, AWAY, 10);
        overfill();
    }

    private void leaveFree(long bytes) {
        venue.diskBytes = venue.snapshotters[0].usedBytes() + bytes;
        venue.runMillis(5_000);
    }

    private boolean atRisk() {
        return venue.snapshotters[0].gauge("undelivered_at_risk") == 1;
    }

    private ClusterLayout layout() {
        return new ClusterLayout(directory).set(Setting.OUTPUT_ARCHIVE_MB, 1);
    }

    /** With twice what the archive holds. */
    private void overfill() {
        for (int chunk = 0; chunk < 40; chunk++) {
            venue.produce(FEED, BUSY, 800);
            venue.cut();
        }
    }
}
