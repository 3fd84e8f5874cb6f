package meridian.history.rows;

import java.util.SplittableRandom;
import meridian.core.Core;

/** Batches as large as a crash's. One fill in ten is of the same order, and each of the others has a new one. */
public final class ManyFills {
    private static final int RECORDS = 30_000;
    private static final int FIRST_ACCOUNT = 500_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Core core;
    private long sequence;

    public ManyFills(Core core) {
        this.core = core;
        sequence = core.sequence();
    }

    public Batch next() {
        Batch batch = new Batch(sequence).endedAt(core);
        for (int record = 0; record < RECORDS; record++) {
            batch.extendThrough(++sequence, core.timeNanos() + sequence);
            boolean isNew = record % 10 > 0;
            int account = FIRST_ACCOUNT + (isNew ? random.nextInt(1, 5_000) : 0);
            long orderRef = isNew ? sequence : 1;
            long price = random.nextLong(1, 1L << 40);
            if (isNew) {
                batch.row(Table.ORDER_EVENTS)
                        .add(account)
                        .add(account)
                        .add(orderRef)
                        .add("Accepted")
                        .add(2)
                        .add(price)
                        .add(1)
                        .add("Buy")
                        .add("Limit")
                        .add("GoodTillCancel")
                        .addNulls(6);
            }
            batch.row(Table.FILLS)
                    .add(sequence << 20)
                    .add(account)
                    .add(account)
                    .add(orderRef)
                    .add(1)
                    .add("Buy")
                    .add("Maker")
                    .add(price)
                    .add(1)
                    .add(1)
                    .add(1)
                    .add(-price)
                    .add(0)
                    .add(random.nextInt(-5, 5))
                    .addNulls(2)
                    .add(price);
        }
        return batch;
    }
}
