package meridian.history.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Orders' events with values of every width and sign, over some months. No venue would make them. */
public final class OddEvents {
    private static final String[] EVENTS = {"Accepted", "Replaced", "Replaced", "Triggered", "Cancelled"};
    private static final String[] TAGS = {"null", "NULL", " a b ", "\"", "\\", "{1,2}", "'; --", "\\.", "é\n", ""};

    private final SplittableRandom random = new SplittableRandom(1);

    private OddEvents() {}

    public static List<Batch> after(Core core) {
        OddEvents odd = new OddEvents();
        List<Batch> batches = new ArrayList<>();
        long sequence = core.sequence();
        long nanos = core.timeNanos();
        for (int index = 0; index < 5; index++) {
            Batch batch = new Batch(sequence).endedAt(core);
            for (int row = 0; row < 9_000; row++) {
                boolean leaps =
                        index == 2 ? row == 4_000 : row == 0; // One batch begins in a month, and ends in the next.
                nanos += leaps ? TimeUnit.DAYS.toNanos(31) : odd.random.nextLong(1L << (index * 6 + 1));
                batch.extendThrough(++sequence, nanos);
                odd.add(batch.row(Table.ORDER_EVENTS));
            }
            batches.add(batch);
        }
        return batches;
    }

    private void add(Rows row) {
        int session = 1 + random.nextInt(1 << random.nextInt(8));
        long number = (session % 5 == 0 ? Quotes.orderRef(0, 1) - 301 : 0) + random.nextInt(1, 300);
        row.add(Integer.MAX_VALUE - session)
                .add(session)
                .add(Quotes.orderRef(number, random.nextInt(4) == 0 ? random.nextInt(512) : 0))
                .add(session % 7 == 0 ? "Replaced" : EVENTS[random.nextInt(EVENTS.length)])
                .add(number());
        row.add(random.nextBoolean() ? Rows.NULL : number());
        row.add(random.nextBoolean() ? Rows.NULL : (int) number());
        word(row, Side.values());
        word(row, OrderType.values());
        word(row, TimeInForce.values());
        word(row, CancelReason.values());
        row.add(random.nextBoolean() ? Rows.NULL : random.nextInt(random.nextInt(20) == 0 ? 256 : 2));
        row.add(random.nextBoolean() ? Rows.NULL : number());
        word(row, TriggerKind.values());
        word(row, TriggerSource.values());
        if (random.nextInt(4) == 0) {
            row.add(TAGS[random.nextInt(TAGS.length)]);
        } else {
            row.addNulls(1);
        }
    }

    private long number() {
        return random.nextInt(50) == 0
                ? Long.MAX_VALUE
                : random.nextInt(50) == 0 ? -1 : random.nextLong() >>> random.nextInt(1, 64);
    }

    /** The last of the values is {@code NULL_VAL}, which no list of words has. */
    private void word(Rows row, Enum<?>[] values) {
        if (random.nextBoolean()) {
            row.addNulls(1);
        } else {
            row.add(values[random.nextInt(values.length - (random.nextInt(10) == 0 ? 0 : 1))]);
        }
    }
}
