package meridian.reference.record;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The fields of a FIX ExecutionReport, turned back into the integers of docs/rules.md. */
public record ExecutionReport(
        long executionId,
        int accountId,
        long orderId,
        int instrumentId,
        boolean buy,
        long price,
        long quantity,
        long openQuantity,
        long filledQuantity,
        long fee) {
    public static final int LENGTH = 65;

    public static ExecutionReport read(DirectBuffer source) {
        return new ExecutionReport(
                source.getLong(0),
                source.getInt(8),
                source.getLong(12),
                source.getInt(20),
                source.getByte(24) != 0,
                source.getLong(25),
                source.getLong(33),
                source.getLong(41),
                source.getLong(49),
                source.getLong(57));
    }

    public void write(MutableDirectBuffer target) {
        target.putLong(0, executionId);
        target.putInt(8, accountId);
        target.putLong(12, orderId);
        target.putInt(20, instrumentId);
        target.putByte(24, (byte) (buy ? 1 : 0));
        target.putLong(25, price);
        target.putLong(33, quantity);
        target.putLong(41, openQuantity);
        target.putLong(49, filledQuantity);
        target.putLong(57, fee);
    }
}
