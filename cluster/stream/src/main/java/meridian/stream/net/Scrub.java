package meridian.stream.net;

import meridian.platform.Node;
import meridian.platform.disk.ScrubBudget;
import meridian.stream.block.Block;

/**
 * Reads a range of the stream's files over and over, slowly, so that damage is mended while some peer still has a sound copy. For
 * the server's thread; files are read in the background.
 */
abstract class Scrub implements AutoCloseable {
    final Node node;
    final ScrubBudget budget;
    final Block block = new Block();
    private final Repair repair;
    private final long intervalNanos;
    private long steppedNanos;

    /** While set, the fields belong to the background. */
    private volatile boolean reading;

    Scrub(Node node, Repair repair, long intervalNanos) {
        this.node = node;
        this.repair = repair;
        this.intervalNanos = intervalNanos;
        budget = new ScrubBudget(node);
        steppedNanos = node.clock().nanoTime();
    }

    /** Hands what the last read found to the repair, and returns whether there was anything. */
    abstract boolean reportDamage();

    abstract boolean isInPass();

    abstract void beginPass();

    /** In the background: goes on until it finds damage, or the budget or the pass ends. */
    abstract void read();

    @Override
    public abstract void close();

    /** Drives the repair too, and returns how much that has done. */
    final int poll(long nowNanos) {
        if (!reading && nowNanos - steppedNanos >= intervalNanos && !repair.isBusy()) {
            steppedNanos = nowNanos;
            step(nowNanos);
        }
        return repair.poll(nowNanos);
    }

    private void step(long nowNanos) {
        if (reportDamage()) {
            return;
        }
        if (!isInPass() && budget.beginPass(nowNanos)) {
            beginPass();
        }
        if (isInPass()) {
            reading = true;
            node.background().execute(() -> {
                read();
                reading = false;
            });
        }
    }
}
