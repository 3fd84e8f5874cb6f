package meridian.harness.watch;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import meridian.harness.load.RunClock;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;
import meridian.platform.net.Network;
import meridian.protocol.RecordHandler;
import meridian.reference.check.Checker;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.net.StreamReader;

/**
 * Brings the sequence to the checker. Copying is cheap and must keep ahead of retention, so it goes on throughout.
 * Checking is not, so the copy waits in files while the phases run. The votes that reject a poisoned record are thus known before the checker comes to it.
 */
public final class SequenceCopy implements AutoCloseable {
    private static final int FILE_BYTES = 16 << 20;
    private static final long POLL_INTERVAL_NANOS = 5_000_000;
    private static final long PATIENCE_NANOS = 60_000_000_000L;

    private final SequenceFiles copy;
    private final RecordHandler votes;
    private final RecordCursor copied = new RecordCursor();
    private final ExecutorService threads = Executors.newFixedThreadPool(2, new Daemons("sequence-copy"));
    /** An empty element ends it. */
    private final BlockingQueue<Optional<Path>> files = new LinkedBlockingQueue<>();

    private final Future<?> copying;
    private final Future<?> checking;
    private volatile CompletableFuture<Void> mayCheck = CompletableFuture.completedFuture(null);
    private volatile long lastWanted = Long.MAX_VALUE;

    private Path file;
    private OutputStream out;
    private int fileBytes;

    public SequenceCopy(
            Supplier<Network> networks, List<InetSocketAddress> relays, SequenceFiles copy, Checker checker) {
        this.copy = copy;
        votes = checker.votes();
        copying = threads.submit(() -> copy(networks, relays));
        checking = threads.submit(() -> check(checker));
    }

    public void suspendChecking() {
        mayCheck = new CompletableFuture<>();
    }

    /** Returns once the copy reaches this number. The cluster is not needed after that. */
    public void copyThrough(long sequence) throws InterruptedException {
        lastWanted = sequence;
        await(copying);
    }

    /** Returns once the checker has had the whole copy. */
    public void finishChecking() throws InterruptedException {
        mayCheck.complete(null);
        await(checking);
    }

    private Void copy(Supplier<Network> networks, List<InetSocketAddress> relays)
            throws IOException, InterruptedException {
        try (Network network = networks.get();
                StreamReader reader = StreamReader.ofAnyKeeper(RunClock.CLOCK, network, relays, 1, this::append)) {
            for (long heardNanos = RunClock.now(); reader.nextSequence() <= lastWanted; ) {
                long nowNanos = RunClock.now();
                int work = network.poll(0);
                int blocks = reader.doWork(nowNanos);
                if (blocks > 0 || lastWanted == Long.MAX_VALUE) {
                    heardNanos = nowNanos;
                } else if (nowNanos - heardNanos > PATIENCE_NANOS) {
                    throw new OperatorException("no relay will give record " + reader.nextSequence());
                }
                if (work + blocks == 0) {
                    RunClock.sleepUntil(nowNanos + POLL_INTERVAL_NANOS);
                }
            }
            handOver();
            return null;
        } finally {
            files.add(Optional.empty());
        }
    }

    private void append(Block block) {
        copied.open(block, block.firstSequence()).deliver(votes, Long.MAX_VALUE);
        try {
            if (out == null) {
                file = copy.startingAt(block.firstSequence());
                out = new BufferedOutputStream(Files.newOutputStream(file), 256 << 10);
            }
            out.write(block.buffer().byteArray(), block.offset(), block.length());
            fileBytes += block.length();
            if (fileBytes >= FILE_BYTES) {
                handOver();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void handOver() throws IOException {
        if (out != null) {
            out.close();
            files.add(Optional.of(file));
            out = null;
            fileBytes = 0;
        }
    }

    private Void check(RecordHandler checker) throws IOException, InterruptedException {
        for (Optional<Path> next = files.take(); next.isPresent(); next = files.take()) {
            SequenceFiles.play(next.get(), checker, () -> mayCheck.join());
        }
        return null;
    }

    private static void await(Future<?> task) throws InterruptedException {
        try {
            task.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("the sequence could not be checked: " + e.getCause(), e.getCause());
        }
    }

    @Override
    public void close() {
        mayCheck.cancel(false);
        mayCheck = CompletableFuture.failedFuture(new CancellationException());
        threads.shutdownNow();
    }
}
