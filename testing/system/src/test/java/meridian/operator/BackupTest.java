package meridian.operator;

import static meridian.operator.SteadyTrading.whileBobTrades;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.client.Response;
import meridian.core.view.TimelineView;
import meridian.operator.cluster.Await;
import meridian.operator.history.Past;
import meridian.operator.local.Layout;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.disk.DataFormat;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.TimelineCause;
import meridian.stream.log.StreamSize;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class BackupTest extends BackupScene {
    @Test
    void aContinuousBackupOutlastsFaultsAndEveryDisk() throws IOException {
        create(Layout.COMPACT
                .withTwoFrontEnds(home.resolve("cluster"))
                .nodes(NodeRole.HISTORY, 1)
                .withKeys());
        form();
        Place place = Place.named(home.resolve("backup").toString(), Map.of());
        Shell.succeedInTime(cluster.directory(), "order buy 0.01 BTC-USD");
        whileBobTrades(cluster, () -> {
            Process first = keepUp(place);
            awaitBackupOfAll(place);
            succeed("snapshot");
            first.destroyForcibly();
            keepUp(place);
            for (String victim :
                    List.of("relay-1", cluster.cluster().awaitLeader(PATIENCE).name())) {
                cluster.process(victim).kill();
                awaitBackupOfAll(place);
                cluster.start(victim);
                cluster.awaitReady(PATIENCE);
            }
        });
        long traded = cluster.venue().presentSequence();
        String hash = hashAt(traded);
        List<Response> heard = responsesOf(ExampleVenue.BOB, traded);
        awaitBackupOfAll(place);
        assertThat(refusal(cluster.directory(), "restore --from " + place)).contains("is not empty");

        cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
        endLaunched();
        String restored = succeed("restore --from " + place);
        long end = Long.parseLong(found("records 1 to (\\d+)", restored));
        startAll();

        assertThat(hashAt(traded)).isEqualTo(hash);
        assertThat(restored).contains("with the hash " + hashAt(end));
        assertThat(responsesOf(ExampleVenue.BOB, traded))
                .hasSizeGreaterThan(100)
                .isEqualTo(heard);
        assertThat(newestTimeline())
                .extracting(TimelineView::cause, TimelineView::firstSequence)
                .containsExactly(TimelineCause.Restored, end + 1);
        assertThat(restored).contains("meridian confirm-access");
        assertThat(Shell.on(cluster.directory(), "order buy 0.01 BTC-USD 55000 --session 12")
                        .output())
                .doesNotContain("rests in the book");
        assertThat(refusal(cluster.directory(), "resume --all")).contains("see 'meridian confirm-access'");
        assertThat(refusal(cluster.directory(), "confirm-access")).contains("a key that was revoked");
        reopen();
        assertThat(Shell.succeedInTime(cluster.directory(), "order buy 0.01 BTC-USD 55000 --session 12"))
                .contains("rests in the book");
        whileBobTrades(cluster, () -> succeed("deposit 11 1 USD --reference after"));
        awaitHistory();
        assertThat(succeed("fills 11")).contains("BTC-USD");
        assertThat(succeed("reconcile")).contains("no difference");

        succeed("backup --to " + place);
        assertThat(endOf(place)).isGreaterThan(end);
        assertThat(succeed("restore --verify --from " + place))
                .contains("The backup is sound", "The venue's witnesses had that hash");
    }

    @Test
    void aRestoreEndsExactlyAtARecordOrATime() throws IOException {
        create(layout());
        form();
        succeed("snapshot");
        List<Response.Done> deposits = deposit(300);
        int last = IntStream.range(1, deposits.size())
                .filter(index -> deposits.get(index - 1).timeNanos()
                        == deposits.get(index).timeNanos())
                .findFirst()
                .orElseThrow();
        Response.Done withinABlock = deposits.get(last - 1);
        succeed("snapshot");
        Path place = home.resolve("a backup");
        assertThat(Shell.run(
                                "backup",
                                "--to",
                                place.toString(),
                                "-c",
                                cluster.directory().toString())
                        .status())
                .isZero();
        place = Files.move(place, home.resolve("backup"));
        String hash = hashAt(withinABlock.sequence());

        long endOfBlock = deposits.stream()
                .filter(done -> done.timeNanos() == withinABlock.timeNanos())
                .mapToLong(Response::sequence)
                .max()
                .orElseThrow();
        Instant time = Instant.EPOCH.plusNanos(withinABlock.timeNanos());
        String atThatTime = succeed("restore --verify --from " + place + " --time " + time);
        assertThat(atThatTime).contains("at " + time);
        assertThat(Long.valueOf(found("records 1 to (\\d+)", atThatTime))).isGreaterThanOrEqualTo(endOfBlock);
        String justBefore = succeed("restore --verify --from " + place + " --time " + time.minusNanos(1));
        assertThat(Long.valueOf(found("records 1 to (\\d+)", justBefore))).isLessThan(withinABlock.sequence());
        assertThat(refusal(home, "restore --from " + place + " --time 2200-01-01"))
                .contains("the backup ends at");
        assertThat(refusal(home, "restore --from " + place + " --time 2000-01-01"))
                .contains("the backup begins after");
        assertThat(refusal(home.resolve("copy"), "restore --from " + place + " --sequence 999999999"))
                .contains("has the records from 1 to");

        // What an interrupted restore leaves is cleared away. The original runs on meanwhile.
        Path interrupted =
                Files.createDirectories(home.resolve("copy/relay-1/stream")).getParent();
        Files.createFile(interrupted.resolve(DataFormat.RESTORING));
        Shell.succeed(home.resolve("copy"), "restore --from " + place + " --sequence " + withinABlock.sequence());
        startRestored(home.resolve("copy"));

        assertThat(hashAt(withinABlock.sequence())).isEqualTo(hash);
        assertThat(Shell.on(cluster.directory(), "reference --number " + last).status())
                .isZero();
        assertThat(Shell.on(cluster.directory(), "reference --number " + (last + 1))
                        .status())
                .isEqualTo(1);
        deposit(1_000);
        assertThat(refusal(cluster.directory(), "backup --to " + place)).contains("a place of its own");
        assertThat(succeed("restore --verify --from " + place)).contains("The backup is sound");
    }

    @Test
    void aVenueWhoseFirstRecordsHaveExpiredIsBackedUpFromASnapshot() throws IOException {
        create(layout().set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 1_000)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 5_000));
        form();
        Path early = home.resolve("early");
        succeed("backup --to " + early);
        long beyond = cluster.venue().presentSequence() + 1;
        Await.until("records to expire", PATIENCE, () -> {
            deposit(200);
            return Await.unless(status("relay-1").number("stream_oldest") > beyond, "they are still kept");
        });
        cluster.venue().request(operator -> operator.setRetention(3_600));
        assertThat(refusal(cluster.directory(), "backup --to " + early)).contains("the venue's stream now begins at");

        long last = deposit(1).get(0).sequence();
        Path place = home.resolve("backup");
        assertThat(Long.valueOf(found("records from (\\d+)", succeed("backup --to " + place))))
                .isGreaterThan(beyond);
        String hash = hashAt(last);
        Shell.succeed(home.resolve("copy"), "restore --from " + place);
        startRestored(home.resolve("copy"));

        assertThat(hashAt(last)).isEqualTo(hash);
        deposit(1);
        assertThat(refusal(cluster.directory(), "backup --to " + place)).contains("a place of its own");
        awaitHistory();
        assertThat(succeed("reconcile")).contains("no difference");
    }

    @Test
    void responsesThatWereKeptBeyondTheRetentionPeriodAreRestored() throws IOException {
        create(layout().set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 0)
                .set(Setting.SEGMENT_MB, 1));
        form();
        long first = Long.parseLong(found("sequence (\\d+)", succeed("snapshot")));
        Await.until("records to expire", PATIENCE, () -> {
            deposit(2_000);
            succeed("snapshot");
            return Await.unless(status("relay-1").number("stream_oldest") > first, "they are still kept");
        });
        succeed("backup --to " + home.resolve("backup"));
        List<Response> kept = responsesOf(ExampleVenue.BOB, first);

        Shell.succeed(home.resolve("copy"), "restore --from " + home.resolve("backup"));
        startRestored(home.resolve("copy"));

        assertThat(responsesOf(ExampleVenue.BOB, first)).isNotEmpty().isEqualTo(kept);

        String expired = damageTheOldestOutput(home.resolve("backup"));

        assertThat(Shell.succeed(home.resolve("second"), "restore --from " + home.resolve("backup")))
                .contains("is restored", expired + " is damaged");
    }

    private static String damageTheOldestOutput(Path backup) throws IOException {
        try (Place place = Place.named(backup.toString(), Map.of())) {
            String name = Names.of(Names.chunks(place).get(0));
            Files.write(backup.resolve(name), new byte[(int) Files.size(backup.resolve(name))]);
            return name;
        }
    }

    /** The venue had released that history for the sake of a snapshot that the backup has passed over. */
    @Test
    void aRestoredVenueKeepsTheStreamFromTheSnapshotThatItIsGiven() throws IOException {
        create(layout().set(Setting.RETAIN_MESSAGES, 0).set(Setting.SEGMENT_MB, 1));
        form();
        Path place = home.resolve("backup");
        Path relay = cluster.cluster().node("relay-1").directory();
        while (StreamSize.of(relay).segments() < 2) {
            deposit(1_000);
        }
        long passedOver = Long.parseLong(found("sequence (\\d+)", succeed("snapshot")));
        long kept = deposit(1).get(0).sequence();
        succeed("backup --to " + place);
        succeed("snapshot");
        cluster.venue().request(operator -> operator.setRetention(1));
        Await.until(
                "records to expire",
                PATIENCE,
                () -> Await.unless(status("relay-1").number("stream_oldest") > 1, "they are still kept"));
        succeed("set-retention 1d");
        succeed("backup --to " + place);
        Files.delete(place.resolve(Names.ofSnapshot(passedOver)));
        String hash = hashAt(kept);

        Shell.succeed(home.resolve("copy"), "restore --from " + place);
        startRestored(home.resolve("copy"));

        assertThat(Shell.on(cluster.directory(), "hashes --replay --at " + kept).output())
                .contains(hash);
    }

    @Test
    void machinesThatRestoreApartMakeOneCluster() throws IOException {
        create(layout().nodes(NodeRole.SEQUENCER, 3));
        form();
        long last = deposit(10).get(9).sequence();
        deposit(1);
        Path place = home.resolve("backup");
        succeed("backup --to " + place);
        String hash = hashAt(last);
        cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));

        assertThat(refusal(cluster.directory(), "restore --nodes relay-1 --from " + place))
                .contains("--nodes needs --sequence");
        for (NodeConfig node : cluster.config().nodes()) {
            succeed("restore --from " + place + " --sequence " + last + " --nodes " + node.name());
        }
        startAll();

        assertThat(hashAt(last)).isEqualTo(hash);
        deposit(1_000);
        assertThat(refusal(cluster.directory(), "backup --to " + place)).contains("has parted from");
    }

    private Process keepUp(Place place) {
        try {
            return launch(
                    Map.of(),
                    "backup --continuous --every 1 --snapshot-every 1 --to " + place + " -c " + cluster.directory());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private TimelineView newestTimeline() {
        try (Past past = new Past(cluster.cluster())) {
            List<TimelineView> all =
                    past.coreAt(past.head(), OutputHandler.NOBODY).control().timelines();
            return all.get(all.size() - 1);
        }
    }
}
