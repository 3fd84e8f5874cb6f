package meridian.risk.liquidation;

import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The accounts that lose when one perpetual moves one way, each with the level at which it must be looked at again, and with its position.
 *
 * <p>The rows are in no order, and lie outside the heap. Passing over them once for each price costs less than keeping them sorted
 * would. A row is void once its account has been read again, and void rows are dropped whenever the number of rows has doubled.
 */
final class Triggers {
    private static final int ACCOUNT = 0;
    private static final int READING = 4;
    private static final int LEVEL = 8;
    private static final int SIZE = 16;
    private static final int PROFIT_AT_ZERO = 24;
    private static final int VALUE_PER_PRICE = 32;
    private static final int COST = 40;
    private static final int ROW_BYTES = 48;
    private static final int FEW_ROWS = 16;

    @FunctionalInterface
    interface HolderVisitor {
        /** Only the profit has a sign. */
        void onHolder(int accountId, long size, double cost, double value, double profit);
    }

    private final MutableDirectBuffer rows = new ExpandableDirectByteBuffer(FEW_ROWS * ROW_BYTES);
    private final IntUnaryOperator newestReading;
    private int end;
    private int compactAt = FEW_ROWS * ROW_BYTES;
    private double lowestLevel = Double.POSITIVE_INFINITY;

    Triggers(IntUnaryOperator newestReading) {
        this.newestReading = newestReading;
    }

    /** @param holds whether the position is on this side, rather than only some orders */
    void add(int accountId, double level, Readings.Position position, boolean holds) {
        if (end >= compactAt) {
            compact();
        }
        double valuePerPrice = (double) position.value() / position.mark();
        double netPrice = netPrice(position.mark(), position.fundingIndex());
        rows.putDouble(end + COST, Math.abs((double) position.cost()));
        rows.putDouble(end + VALUE_PER_PRICE, valuePerPrice);
        rows.putDouble(end + PROFIT_AT_ZERO, position.unrealised() - valuePerPrice * netPrice);
        rows.putLong(end + SIZE, holds ? Math.abs(position.size()) : 0);
        rows.putDouble(end + LEVEL, level);
        rows.putInt(end + READING, newestReading.applyAsInt(accountId));
        rows.putInt(end + ACCOUNT, accountId);
        end += ROW_BYTES;
        lowestLevel = Math.min(lowestLevel, level);
    }

    /** Names each account whose level has been reached, once. */
    void fire(double reached, IntConsumer accounts) {
        if (reached < lowestLevel) {
            return;
        }
        lowestLevel = Double.POSITIVE_INFINITY;
        for (int row = 0; row < end; row += ROW_BYTES) {
            double level = rows.getDouble(row + LEVEL);
            if (level <= reached) {
                rows.putDouble(row + LEVEL, Double.POSITIVE_INFINITY);
                if (isValid(row)) {
                    accounts.accept(rows.getInt(row + ACCOUNT));
                }
            } else if (level < lowestLevel) {
                lowestLevel = level;
            }
        }
    }

    void forEachHolder(long mark, long fundingIndex, HolderVisitor visitor) {
        double netPrice = netPrice(mark, fundingIndex);
        for (int row = 0; row < end; row += ROW_BYTES) {
            if (rows.getLong(row + SIZE) != 0 && isValid(row)) {
                double valuePerPrice = rows.getDouble(row + VALUE_PER_PRICE);
                visitor.onHolder(
                        rows.getInt(row + ACCOUNT),
                        rows.getLong(row + SIZE),
                        rows.getDouble(row + COST),
                        Math.abs(valuePerPrice) * mark,
                        rows.getDouble(row + PROFIT_AT_ZERO) + valuePerPrice * netPrice);
            }
        }
    }

    /** A position's profit follows this. */
    private static double netPrice(long mark, long fundingIndex) {
        return mark - fundingIndex / Holdings.FUNDING_UNITS_PER_PRICE;
    }

    private boolean isValid(int row) {
        return rows.getInt(row + READING) == newestReading.applyAsInt(rows.getInt(row + ACCOUNT));
    }

    private void compact() {
        int kept = 0;
        for (int row = 0; row < end; row += ROW_BYTES) {
            if (isValid(row)) {
                rows.putBytes(kept, rows, row, ROW_BYTES);
                kept += ROW_BYTES;
            }
        }
        end = kept;
        compactAt = 2 * kept + FEW_ROWS * ROW_BYTES;
    }
}
