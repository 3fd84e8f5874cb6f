package meridian.reference.model;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** An account's positions in perpetuals. Every margin figure is summed afresh each time it is asked for. */
final class Positions {
    /** Positions that are made together lie together in memory, which more than halves the cost of a sum. */
    private static final int MADE_AT_ONCE = 16;

    final ById<Position> byInstrument = new ById<>();

    private Position[] all = {};
    private int count;

    Position in(Instrument instrument) {
        if (!byInstrument.containsKey(instrument.id)) {
            if (count == all.length) {
                all = Arrays.copyOf(all, count + MADE_AT_ONCE);
                Arrays.setAll(all, index -> index < count ? all[index] : new Position());
            }
            byInstrument.put(instrument.id, all[count++].in(instrument));
        }
        return byInstrument.get(instrument.id);
    }

    /** This and the next are summed for nearly every order, so they have loops of their own. */
    long unrealised() {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum = Math.addExact(sum, all[index].unrealised());
        }
        return sum;
    }

    long initialMargin() {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += all[index].initialMargin();
        }
        return sum;
    }

    long sum(ToLongFunction<Position> figure) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += figure.applyAsLong(all[index]);
        }
        return sum;
    }

    boolean any(Predicate<Position> condition) {
        for (int index = 0; index < count; index++) {
            if (condition.test(all[index])) {
                return true;
            }
        }
        return false;
    }
}
