package meridian.reference.model;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** An account's positions in perpetuals. The cross pool's sums, which every order needs, are kept, exactly: a position is worked out again when it or its mark has changed. */
final class Positions {
    /** Positions that are made together lie together in memory, which more than halves the cost of a sum. */
    private static final int MADE_AT_ONCE = 16;

    final Account account;
    final ById<Position> byInstrument = new ById<>();

    private Position[] all = {};
    private int count;
    private final PriceLog prices;
    private long pricesSeen;
    private long unrealised;
    private long initialMargin;
    private long maintenanceMargin;
    private long notionalThousands;

    /** Not worked out again yet, since it may well change once more. Null if there is none. */
    private Position changed;

    Positions(Account account, PriceLog prices) {
        this.account = account;
        this.prices = prices;
    }

    Position in(Instrument instrument) {
        if (!byInstrument.containsKey(instrument.id)) {
            if (count == all.length) {
                all = Arrays.copyOf(all, count + MADE_AT_ONCE);
                Arrays.setAll(all, index -> index < count ? all[index] : new Position());
            }
            byInstrument.put(instrument.id, all[count++].in(instrument, this));
        }
        return byInstrument.get(instrument.id);
    }

    /** Follows every change to a position. */
    void onChange(Position position) {
        if (changed != position) {
            recount(changed);
            changed = position;
        }
    }

    long unrealised() {
        catchUp();
        return unrealised;
    }

    long initialMargin() {
        catchUp();
        return initialMargin;
    }

    long maintenanceMargin() {
        catchUp();
        return maintenanceMargin;
    }

    long notionalThousands() {
        catchUp();
        return notionalThousands;
    }

    private void catchUp() {
        onChange(null);
        if (prices.size() - pricesSeen > count) {
            for (int index = 0; index < count; index++) {
                recount(all[index]);
            }
            pricesSeen = prices.size();
        }
        while (pricesSeen < prices.size()) {
            recount(byInstrument.get(prices.instrumentId(pricesSeen++)));
        }
    }

    /** Takes its old figures out of the sums, and puts in fresh ones. */
    private void recount(Position position) {
        if (position == null) {
            return;
        }
        unrealised -= position.countedUnrealised;
        initialMargin -= position.countedInitialMargin;
        maintenanceMargin -= position.countedMaintenanceMargin;
        notionalThousands -= position.countedNotionalThousands;
        boolean isCross = !position.isIsolated();
        position.countedUnrealised = isCross ? position.unrealised() : 0;
        position.countedInitialMargin = isCross ? position.initialMargin() : 0;
        position.countedMaintenanceMargin = isCross ? position.maintenanceMargin() : 0;
        position.countedNotionalThousands = position.notionalThousands();
        unrealised = Math.addExact(unrealised, position.countedUnrealised);
        initialMargin += position.countedInitialMargin;
        maintenanceMargin += position.countedMaintenanceMargin;
        notionalThousands += position.countedNotionalThousands;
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
