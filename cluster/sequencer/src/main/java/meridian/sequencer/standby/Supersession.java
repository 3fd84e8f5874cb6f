package meridian.sequencer.standby;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.config.ClusterId;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.Checkpoint;
import meridian.sequencer.apply.LogEnd;
import meridian.sequencer.apply.LogTail;
import meridian.sequencer.apply.LostRelays;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.stream.PromotionFence;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamImport;
import org.agrona.IoUtil;

/**
 * Ends a sequencer that hears that the other site was promoted in its place. Its log may be the only record of what clients were last told,
 * so it first writes out every record that the venue has lost. Its next start is an empty one, from which it stands by.
 */
public final class Supersession {
    private static final String MARK = "superseded";
    private static final List<String> HISTORY = List.of(
            "raft",
            "raft-synced",
            "checkpoint",
            "stream",
            "timelines",
            "seal",
            "overridden",
            LostRelays.FILE,
            ClusterId.FOUNDER_FILE,
            FollowedNumbers.FILE,
            LogTail.FILE,
            PromotionFence.FILE);

    private final Node node;
    private final RaftMember raft;
    private final Applier applier;
    private final Path directory;
    private volatile boolean underWay;

    public Supersession(Node node, RaftMember raft, Applier applier) {
        this.node = node;
        this.raft = raft;
        this.applier = applier;
        directory = node.config().directory();
    }

    /** To be called before any of a sequencer's files is opened. */
    public static void setAsideIfSuperseded(Node node) throws IOException {
        Path directory = node.config().directory();
        if (Files.notExists(directory.resolve(MARK))) {
            return;
        }
        Path aside = Files.createDirectories(directory.resolve(
                MARK + "-" + TimeUnit.NANOSECONDS.toMillis(node.clock().epochNanos())));
        for (String name : HISTORY) {
            if (Files.exists(directory.resolve(name))) {
                Files.move(directory.resolve(name), aside.resolve(name));
            }
        }
        SharedDisk.forceDirectory(aside);
        SharedDisk.forceDirectory(directory);
        Files.delete(directory.resolve(MARK));
        SharedDisk.forceDirectory(directory);
        node.admin()
                .event(
                        "superseded",
                        0,
                        "it starts empty, since the other site is the venue. Its files are in " + aside);
    }

    /** For the consensus thread, at each survey from when it has heard of the successor. */
    public void onSuccessor(Timelines successor) {
        RaftServer log = raft.server();
        if (!underWay && log != null) {
            underWay = true;
            node.background().execute(() -> end(log, successor));
        }
    }

    /** For the consensus thread. It has no record that anybody could lose. */
    public void onPromotionAbandoned() {
        if (!underWay) {
            underWay = true;
            node.background()
                    .execute(() -> haltToStartEmpty(
                            "a promotion of its site was never finished, and the other site trades on"));
        }
    }

    private void haltToStartEmpty(String why) {
        try {
            SharedDisk.replace(directory.resolve(MARK), new byte[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        node.halt(why + ". Start it again, and it will stand by");
    }

    private void end(RaftServer log, Timelines successor) {
        long firstLost = successor.partsFromAt(applier.timelines());
        Path lost = directory
                .resolve("abandoned")
                .resolve(Timelines.nameOf(applier.timelines().idAt(firstLost)));
        try {
            if (writeOut(log, firstLost, lost)) {
                haltToStartEmpty("the other site has been promoted, and is in " + successor
                        + ". Whatever this sequencer had from there on is in " + lost);
            } else {
                underWay = false;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the lost records in " + lost, e);
        }
    }

    /** False if the log has grown meanwhile, because its leader has yet to hear the news. */
    private boolean writeOut(RaftServer log, long firstLost, Path lost) throws IOException {
        IoUtil.delete(lost.toFile(), false); // An earlier attempt's.
        Files.createDirectories(lost);
        Checkpoint checkpoint = applier.checkpoints().newest();
        boolean whole;
        try (StreamImport files = new StreamImport(lost, node.cluster().bytes(Setting.SEGMENT_MB));
                SegmentReader stream = new SegmentReader(directory.resolve("stream"))) {
            Block block = new Block();
            for (long next = firstLost;
                    next <= checkpoint.state().sequence() && stream.read(next, block) == SegmentReader.Result.FOUND;
                    next = block.lastSequence() + 1) {
                files.append(block);
            }
            whole = LogEnd.of(log, log.last(), checkpoint, () -> true, logged -> keepFrom(firstLost, logged, files))
                    .isPresent();
        }
        SharedDisk.forceTree(lost.getParent());
        return whole;
    }

    private static void keepFrom(long firstLost, Block block, StreamImport files) {
        try {
            if (block.firstSequence() >= firstLost) {
                files.append(block);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
