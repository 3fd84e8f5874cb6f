package meridian.history.read;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.history.sql.Progress;
import meridian.stream.block.Timelines;

/** Every fill, liquidation and transfer, in the order of their records. A page has only whole records, so a cursor need name no row. */
public final class Events {
    private static final List<String> TABLES = List.of("fills", "liquidations", "transfers");

    public sealed interface Event {
        long sequence();

        long timeNanos();
    }

    public record Fill(long sequence, long timeNanos, int accountId, Fills.Fill fill) implements Event {}

    public record Liquidation(
            long sequence,
            long timeNanos,
            int accountId,
            String instrument,
            BigDecimal quantity,
            BigDecimal penalty,
            BigDecimal insurancePaid)
            implements Event {}

    /** @param reference null unless an operator has booked it */
    public record Transfer(
            long sequence,
            long timeNanos,
            String kind,
            int fromAccountId,
            int toAccountId,
            String asset,
            BigDecimal amount,
            String reference)
            implements Event {}

    /**
     * The place just after a record.
     *
     * @param mendings how many the database had had when the rows up to here were read
     */
    public record Cursor(long timelineId, long sequence, long mendings) {
        public static final Cursor START = new Cursor(Timelines.NO_ID, 0, 0);

        private static final Pattern TEXT = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})-([0-9]{1,18})");

        public static Optional<Cursor> parse(String text) {
            return Optional.of(TEXT.matcher(text))
                    .filter(Matcher::matches)
                    .map(parts -> new Cursor(
                            Long.parseUnsignedLong(parts.group(1), 16),
                            Long.parseLong(parts.group(2)),
                            Long.parseLong(parts.group(3))));
        }

        @Override
        public String toString() {
            return "%016x-%d-%d".formatted(timelineId, sequence, mendings);
        }
    }

    public sealed interface Answer {}

    public record Found(List<Event> events, Cursor next) implements Answer {}

    /** The database has yet to reach the cursor. */
    public record Behind() implements Answer {}

    /** What the reader has had after {@code sound} is void, and it must go on from there. */
    public record Broken(String why, Cursor sound) implements Answer {}

    private static final int MARGIN_ASSET = 1;

    private final HistoryReader history;
    private final Progress progress;
    private final long mendings;

    public Events(HistoryReader history) throws SQLException {
        this.history = history;
        progress = history.progress();
        mendings = number("select max(number) from mendings").orElse(0L);
    }

    /** @param limit a page ends with the record that has this many rows of one table up to it */
    public Answer after(Cursor cursor, int limit) throws SQLException {
        if (cursor.sequence() > 0) {
            Optional<Answer> obstacle = obstacleTo(cursor);
            if (obstacle.isPresent()) {
                return obstacle.get();
            }
        }
        long after = cursor.sequence();
        long through = progress.sequence();
        for (String table : TABLES) {
            String last = "select sequence from " + table + " where sequence > ? order by sequence limit 1 offset ?";
            through = Math.min(through, number(last, after, limit - 1).orElse(through));
        }
        List<Event> events = new ArrayList<>();
        String range = " where sequence > ? and sequence <= ? order by sequence, ";
        history.sql.forEach(
                "select * from fills" + range + "execution_id, account_id",
                row -> events.add(fill(row)),
                after,
                through);
        history.sql.forEach(
                "select * from liquidations" + range + "account_id, instrument_id, quantity, penalty, insurance_paid",
                row -> events.add(liquidation(row)),
                after,
                through);
        history.sql.forEach(
                "select * from transfers" + range + "from_account_id, to_account_id, asset_id, amount, kind",
                row -> events.add(transfer(row)),
                after,
                through);
        events.sort(Comparator.comparingLong(Event::sequence));
        return new Found(events, at(through));
    }

    private Optional<Answer> obstacleTo(Cursor cursor) throws SQLException {
        if (cursor.sequence() < progress.openedAt()) {
            return broken("the database begins after the cursor, with opening balances", 0);
        }
        List<Timelines.Timeline> all = progress.timelines().all();
        long sound = cursor.sequence();
        String why = "the venue has given up records that the cursor had passed";
        if (progress.timelines().idAt(sound) != cursor.timelineId()) {
            // Of a timeline that was given up whole, nothing says where it had parted from this history.
            sound = 0;
            for (int index = 1; index < all.size(); index++) {
                if (all.get(index - 1).id() == cursor.timelineId()) {
                    sound = Math.min(cursor.sequence(), all.get(index).firstSequence() - 1);
                }
            }
        } else if (sound > progress.sequence()) {
            return Optional.of(new Behind());
        }
        long mendedAfter = number("select min(after_sequence) from mendings where number > ?", cursor.mendings())
                .orElse(sound);
        if (mendedAfter < sound) {
            return broken("rows that the cursor had passed have been mended", mendedAfter);
        }
        return sound < cursor.sequence() ? broken(why, sound) : Optional.empty();
    }

    private Optional<Answer> broken(String why, long sound) {
        return Optional.of(new Broken(why, sound == 0 || sound < progress.openedAt() ? Cursor.START : at(sound)));
    }

    private Cursor at(long sequence) {
        return new Cursor(progress.timelines().idAt(sequence), sequence, mendings);
    }

    private Optional<Long> number(String question, Object... values) throws SQLException {
        List<Optional<Long>> rows = history.sql.list(
                question, row -> row.getObject(1) == null ? Optional.empty() : Optional.of(row.getLong(1)), values);
        return rows.isEmpty() ? Optional.empty() : rows.get(0);
    }

    private Fill fill(ResultSet row) throws SQLException {
        Fills.Fill fill = Fills.read(history, row);
        return new Fill(fill.sequence(), fill.place().timeNanos(), row.getInt("account_id"), fill);
    }

    private Liquidation liquidation(ResultSet row) throws SQLException {
        HistoryReader.Instrument instrument = history.instrument(row.getInt("instrument_id"));
        HistoryReader.Asset margin = history.asset(MARGIN_ASSET);
        return new Liquidation(
                row.getLong("sequence"),
                row.getLong("time_nanos"),
                row.getInt("account_id"),
                instrument.symbol(),
                BigDecimal.valueOf(row.getLong("quantity"), instrument.quantityDecimals()),
                margin.amount(row.getLong("penalty")),
                margin.amount(row.getLong("insurance_paid")));
    }

    private Transfer transfer(ResultSet row) throws SQLException {
        HistoryReader.Asset asset = history.asset(row.getInt("asset_id"));
        return new Transfer(
                row.getLong("sequence"),
                row.getLong("time_nanos"),
                row.getString("kind"),
                row.getInt("from_account_id"),
                row.getInt("to_account_id"),
                asset.symbol(),
                asset.amount(row.getLong("amount")),
                row.getString("reference"));
    }
}
