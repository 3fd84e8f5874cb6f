package meridian.stream.net;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.platform.net.Network;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentRebuild;
import meridian.stream.log.StreamLog;
import org.agrona.ExpandableArrayBuffer;

/** Repairs the log by subscribing to its peers' logs. That is quick, since readers may be waiting for the segment. */
final class SegmentRepair extends Repair {
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MOST_REST_DOUBLINGS = 8;
    private static final int USUAL_RECORD_BYTES = 64;

    private final StreamLog log;
    private final ExpandableArrayBuffer fetched = new ExpandableArrayBuffer();
    private int fetchedBytes;
    private long progressNanos;
    private StreamReader reader;
    private int attempts;
    private long beganNanos;
    private long backfillDueNanos;

    SegmentRepair(Node node, Network network, StreamLog log) {
        super(node, network);
        this.log = log;
        backfillDueNanos = node.clock().nanoTime();
    }

    /** Ignored during another repair: whoever cannot read the number keeps saying so. */
    void suspect(long sequence) {
        if (isBusy() || sequence < log.oldestSequence() || sequence > log.lastSequence()) {
            return;
        }
        onDisk(() -> {
            rebuild = SegmentRebuild.around(log, sequence).orElse(null);
            if (rebuild != null) {
                node.admin().event("stream_damaged", sequence, "fetching its segment again");
            }
        });
    }

    /** Fetches the segment before the log's oldest, if that is still to be kept. */
    void backfill(long nowNanos) {
        if (!isBusy() && log.oldestSequence() > Math.max(1, log.retainFrom()) && nowNanos - backfillDueNanos >= 0) {
            beganNanos = nowNanos;
            backfillDueNanos = nowNanos + (LEAST_REST_NANOS << Math.min(attempts, MOST_REST_DOUBLINGS));
            onDisk(() -> rebuild = SegmentRebuild.before(log, StreamLog.segmentBytes(node) / USUAL_RECORD_BYTES)
                    .orElse(null));
        }
    }

    @Override
    int fetch(long nowNanos) {
        if (reader == null) {
            startFetching(rebuild.firstSequence(), nowNanos);
        } else if (rebuild.isOlder() && reader.nextSequence() == rebuild.firstSequence() && reader.gone()) {
            long oldest = reader.oldest();
            close();
            if (oldest > rebuild.lastSequence()) {
                giveUp("no peer has it");
                return 0;
            }
            startFetching(oldest, nowNanos);
        }
        int work = reader.doWork(nowNanos);
        if (work > 0) {
            progressNanos = nowNanos;
        }
        if (reader.nextSequence() > rebuild.lastSequence()) {
            close();
            onDisk(this::install);
        } else if (fetchedBytes >= SharedDisk.BURST_BYTES) {
            onDisk(this::write);
        } else if (nowNanos - progressNanos > GIVE_UP_NANOS) {
            close();
            giveUp("no peer sent it");
        }
        return work;
    }

    private void startFetching(long sequence, long nowNanos) {
        var servers = new ArrayList<>(StreamReader.sourcesFor(node));
        // Should a peer's copy turn out to be of another history, the next attempt starts elsewhere.
        Collections.rotate(servers, -attempts);
        reader = StreamReader.ofAnyKeeper(node.clock(), network, servers, sequence, this::onBlock);
        fetchedBytes = 0;
        progressNanos = nowNanos;
    }

    private void onBlock(Block block) {
        fetched.putBytes(fetchedBytes, block.buffer(), block.offset(), block.length());
        fetchedBytes += block.length();
        if (block.lastSequence() >= rebuild.lastSequence()) {
            reader.close();
        }
    }

    private void write() throws IOException {
        if (fetchedBytes > 0 && !rebuild.add(fetched.byteArray(), fetchedBytes)) {
            throw new IOException("the copy has no sound block that begins at " + rebuild.nextSequence());
        }
        fetchedBytes = 0;
    }

    private void install() throws IOException {
        write();
        rebuild.install();
        if (rebuild.isOlder()) {
            // It rests for as long as it has worked, since orders wait for this disk.
            backfillDueNanos = 2 * node.clock().nanoTime() - beganNanos;
        } else {
            node.admin().event("stream_repaired", rebuild.firstSequence(), "up to " + rebuild.lastSequence());
        }
        attempts = 0;
        discardRebuild();
    }

    @Override
    void onAbandoned(String reason) {
        if (rebuild == null || !rebuild.isOlder()) {
            node.admin().event("stream_unrepaired", rebuild == null ? 0 : rebuild.firstSequence(), reason);
        }
        attempts++;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
