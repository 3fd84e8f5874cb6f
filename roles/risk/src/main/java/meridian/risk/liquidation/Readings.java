package meridian.risk.liquidation;

import java.util.Arrays;
import meridian.core.Core;
import meridian.core.view.MarginView;
import meridian.core.view.PositionVisitor;
import org.agrona.collections.LongArrayList;

/** Carries some accounts' exact figures from a look to the role's thread. It is used again and again, so that it makes no garbage. */
final class Readings {
    private static final int ACCOUNT_WORDS = 5;
    private static final int POSITION_WORDS = 6;

    /** Its positions have the indexes from {@code first} up to, but without, {@code end}. */
    record Account(int id, long equity, long maintenance, long gross, int first, int end) {}

    record Position(
            int instrumentId,
            long size,
            long cost,
            long value,
            long unrealised,
            boolean hasOrders,
            long mark,
            long fundingIndex) {}

    private final LongArrayList accounts = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private final long[] marks = new long[Core.MAX_INSTRUMENT_ID + 1];
    private final long[] fundingIndexes = new long[Core.MAX_INSTRUMENT_ID + 1];
    private final PositionVisitor addPosition = this::addPosition;
    private Core core;

    /** For one look, after which it must be cleared. */
    void read(Core from, int accountId) {
        MarginView margin = from.margin(accountId);
        core = from;
        from.forEachPosition(accountId, addPosition);
        core = null;
        accounts.addLong(accountId);
        accounts.addLong(margin.equity());
        accounts.addLong(margin.maintenance());
        accounts.addLong(margin.gross());
        accounts.addLong(positions.size() / POSITION_WORDS);
    }

    private void addPosition(int instrumentId, long size, long cost, long value, long unrealised, boolean hasOrders) {
        positions.addLong(instrumentId);
        positions.addLong(size);
        positions.addLong(cost);
        positions.addLong(value);
        positions.addLong(unrealised);
        positions.addLong(hasOrders ? 1 : 0);
        if (marks[instrumentId] == 0) {
            marks[instrumentId] = core.markPrice(instrumentId);
            fundingIndexes[instrumentId] = core.fundingIndex(instrumentId);
        }
    }

    int accounts() {
        return accounts.size() / ACCOUNT_WORDS;
    }

    /** The accounts and their positions together, which is what they cost the core's thread. */
    int rows() {
        return accounts() + positions.size() / POSITION_WORDS;
    }

    Account account(int index) {
        int at = index * ACCOUNT_WORDS;
        return new Account(
                (int) accounts.getLong(at),
                accounts.getLong(at + 1),
                accounts.getLong(at + 2),
                accounts.getLong(at + 3),
                index == 0 ? 0 : (int) accounts.getLong(at - 1),
                (int) accounts.getLong(at + 4));
    }

    Position position(int index) {
        int at = index * POSITION_WORDS;
        int instrumentId = (int) positions.getLong(at);
        return new Position(
                instrumentId,
                positions.getLong(at + 1),
                positions.getLong(at + 2),
                positions.getLong(at + 3),
                positions.getLong(at + 4),
                positions.getLong(at + 5) != 0,
                marks[instrumentId],
                fundingIndexes[instrumentId]);
    }

    void clear() {
        accounts.clear();
        positions.clear();
        Arrays.fill(marks, 0);
    }
}
