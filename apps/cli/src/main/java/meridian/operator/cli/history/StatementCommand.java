package meridian.operator.cli.history;

import java.sql.SQLException;
import java.util.stream.Stream;
import meridian.history.read.HistoryReader;
import meridian.history.read.Statement;
import meridian.history.rows.VenueAccount;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "statement", description = "Show every change of an account's balances, from the history.")
public final class StatementCommand extends DatabaseCommand {
    @Parameters(
            paramLabel = "ACCOUNT",
            description = "A number, or one of the venue's: fees, insurance, custody, spot or perpetuals.")
    private String account;

    @Mixin
    private Period period;

    @Option(names = "--csv", description = "For a spreadsheet or a program.")
    private boolean csv;

    @Override
    int run(Database database, Cluster cluster) throws SQLException {
        Statement statement = new Statement(accountId(account.strip()), period.fromNanos(), period.beforeNanos());
        try (Sql sql = database.connectToRead()) {
            HistoryReader history = readLatest(sql, cluster);
            noteIfBeforeOpening(history, period.fromNanos());
            noteIfUnknown(history, statement.accountId());
            Lines lines = new Lines(
                    out(),
                    csv,
                    "time:-24",
                    "sequence:10",
                    "kind:-18",
                    "asset:-5",
                    "amount:20",
                    "balance:20",
                    "instrument:-10",
                    "execution:9",
                    "reference:-9");
            statement.forEach(
                    history,
                    line -> lines.print(
                            line.timeNanos() == null ? null : Period.format(line.timeNanos()),
                            line.sequence(),
                            line.kind(),
                            line.asset(),
                            line.amount(),
                            line.balance(),
                            line.instrument(),
                            line.executionId(),
                            line.reference()));
        }
        out().flush();
        return 0;
    }

    private static int accountId(String name) {
        if (name.matches("[0-9]{1,9}")) {
            return Integer.parseInt(name);
        }
        return Stream.of(VenueAccount.values())
                .filter(own -> own.label().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new OperatorException(
                        "an account is a number, or fees, insurance, custody, spot or perpetuals, and not '" + name
                                + "'"))
                .id();
    }
}
