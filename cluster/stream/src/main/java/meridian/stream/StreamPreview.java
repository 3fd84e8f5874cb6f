package meridian.stream;

import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.protocol.RecordHandler;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.relay.LocalRelay;

/**
 * A look at records that have reached this machine, and that its replica may not have applied yet. It reads only the relays' shared
 * memory, skips what has left that, and follows no digests. So what it shows is a hint, and must never be applied.
 */
public final class StreamPreview implements AutoCloseable {
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** About a millisecond's work. */
    private static final int RECORDS_PER_READ = 50_000;

    private final Clock clock;
    private final List<LocalRelay> relays;
    private final Block block = new Block();
    private final RecordCursor records = new RecordCursor();
    private long upkeepNanos;
    private long next;

    public StreamPreview(Node node) {
        clock = node.clock();
        relays = node.cluster().nodes(NodeRole.RELAY).stream()
                .filter(relay -> relay.host().equals(node.config().host()))
                .map(relay -> LocalRelay.inMemoryOnly(relay.directory()))
                .toList();
        upkeepNanos = clock.nanoTime() - UPKEEP_NANOS;
    }

    /** Hands over the next records, and none twice. It begins with the newest, and goes on from there if it has lost its place. */
    public void read(RecordHandler handler) {
        if (clock.nanoTime() - upkeepNanos >= UPKEEP_NANOS) {
            upkeepNanos = clock.nanoTime();
            relays.forEach(LocalRelay::upkeep);
        }
        if (next <= 1) {
            next = 1 + relays.stream().mapToLong(LocalRelay::lastSequence).max().orElse(0);
        }
        long end = next + RECORDS_PER_READ;
        for (int index = 0; index < relays.size(); index++) {
            LocalRelay relay = relays.get(index);
            for (long last = relay.lastSequence(); next <= last && next < end; ) {
                if (relay.readRecent(next, block)) {
                    next += records.open(block, next).deliver(handler, Integer.MAX_VALUE);
                } else {
                    next = last + 1;
                }
            }
        }
    }

    @Override
    public void close() {
        relays.forEach(LocalRelay::close);
    }
}
