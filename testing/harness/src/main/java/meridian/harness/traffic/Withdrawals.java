package meridian.harness.traffic;

import java.util.SplittableRandom;
import meridian.client.OperatorRequests;
import meridian.harness.workload.Workload;

/** The withdrawals of a workload's phases. They arrive at random, each for a small amount from any account at all. */
public final class Withdrawals {
    /** Far above those of the {@link Opening}. */
    private static final long FIRST_REFERENCE = 1L << 40;

    private static final long MAX_AMOUNT = 100_000;

    private final Timeline timeline;
    private final OfflinePositions offline;
    private final int accounts;
    private final int assets;
    private final OperatorRequests custody;
    private final SplittableRandom random;
    private int phase;
    private long dueNanos;
    private long sent;

    public Withdrawals(Workload workload, OperatorRequests custody) {
        this.custody = custody;
        timeline = new Timeline(workload.phases());
        offline = new OfflinePositions(workload);
        accounts = workload.accounts();
        assets = new Market(workload).assets();
        random = new SplittableRandom(new Share(0, 1).seed(workload.seed(), 11));
        drawNext();
    }

    /** On the timeline, or {@link Long#MAX_VALUE} once all have been sent. */
    public long dueNanos() {
        return dueNanos;
    }

    public void sendDue(long timelineNanos) {
        for (; dueNanos <= timelineNanos; drawNext()) {
            int accountId = random.nextInt(1, accounts + 1);
            boolean takesMargin = offline.isHolder(accountId) || random.nextBoolean();
            int assetId = takesMargin ? Market.MARGIN_ASSET : random.nextInt(Market.MARGIN_ASSET + 1, assets + 1);
            var unused = custody.withdraw(accountId, assetId, random.nextLong(1, MAX_AMOUNT), FIRST_REFERENCE + sent++);
        }
    }

    private void drawNext() {
        for (; phase < timeline.phaseCount(); dueNanos = timeline.startNanos(++phase)) {
            double gapNanos =
                    1e9 * random.nextExponential() / timeline.phase(phase).withdrawalsPerS();
            if (dueNanos + gapNanos < timeline.startNanos(phase + 1)) {
                dueNanos += (long) gapNanos;
                return;
            }
        }
        dueNanos = Long.MAX_VALUE;
    }
}
