package meridian.operator.cli.history;

import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.history.read.Fills;
import meridian.history.read.HistoryReader;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "fills", description = "Show an account's fills from the history, newest first.")
public final class FillsCommand extends DatabaseCommand {
    private static final int PAGE_FILLS = 100;
    private static final Pattern PAGE = Pattern.compile("([0-8]?[0-9]{1,18})-([0-9]{1,18})");

    @Parameters(paramLabel = "ACCOUNT")
    private int accountId;

    @Option(names = "--instrument", paramLabel = "SYMBOL", description = "Default: all.")
    private String instrument;

    @Mixin
    private Period period;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "How many. Default: " + PAGE_FILLS + ", or all with --csv.")
    private Integer limit;

    @Option(names = "--page", paramLabel = "TOKEN", description = "Go on where the last call ended.")
    private String page;

    @Option(names = "--csv", description = "For a spreadsheet or a program.")
    private boolean csv;

    private long shown;
    private Fills.Place last;

    @Override
    int run(Database database, Cluster cluster) throws SQLException {
        long most = limit != null ? limit : csv ? Long.MAX_VALUE : PAGE_FILLS;
        if (most < 1) {
            throw new OperatorException("--limit must be at least 1");
        }
        Fills.Place before = start();
        try (Sql sql = database.connectToRead()) {
            HistoryReader history = readLatest(sql, cluster);
            noteIfBeforeOpening(history, period.fromNanos());
            noteIfUnknown(history, accountId);
            int instrumentId =
                    instrument == null ? 0 : history.instrument(instrument).id();
            Lines lines = new Lines(
                    out(),
                    csv,
                    "time:-24",
                    "sequence:10",
                    "execution:9",
                    "session:7",
                    "order_ref:9",
                    "instrument:-10",
                    "side:-4",
                    "liquidity:-12",
                    "price:12",
                    "quantity:14",
                    "proceeds:16",
                    "funding:10",
                    "fee:10",
                    "asset:-5");
            new Fills(accountId, instrumentId, period.fromNanos(), before, most)
                    .forEach(history, fill -> show(fill, lines));
        }
        out().flush();
        if (shown == most) {
            err().printf("For older ones, add --page %d-%d%n", last.timeNanos(), last.executionId());
        }
        return 0;
    }

    private Fills.Place start() {
        if (page == null) {
            return new Fills.Place(period.beforeNanos(), 0);
        }
        Matcher token = PAGE.matcher(page.strip());
        if (!token.matches()) {
            throw new OperatorException("--page takes the token that the last call printed");
        }
        long timeNanos = Long.parseLong(token.group(1));
        return timeNanos < period.beforeNanos()
                ? new Fills.Place(timeNanos, Long.parseLong(token.group(2)))
                : new Fills.Place(period.beforeNanos(), 0);
    }

    private void show(Fills.Fill fill, Lines lines) {
        shown++;
        last = fill.place();
        lines.print(
                Period.format(last.timeNanos()),
                fill.sequence(),
                last.executionId(),
                fill.sessionId(),
                fill.orderRef(),
                fill.instrument(),
                fill.side(),
                fill.liquidity(),
                fill.price(),
                fill.quantity(),
                fill.proceeds(),
                fill.funding(),
                fill.fee(),
                fill.quoteAsset());
    }
}
