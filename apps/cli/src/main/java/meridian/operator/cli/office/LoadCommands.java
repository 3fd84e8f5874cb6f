package meridian.operator.cli.office;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import meridian.client.OperatorClient;
import meridian.client.SessionException;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.office.Load;
import meridian.operator.office.csv.DecimalMark;
import meridian.operator.office.csv.Sheets;
import meridian.operator.venue.Catalogue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Accounts and transfers in bulk. */
public final class LoadCommands {
    private LoadCommands() {}

    abstract static class LoadCommand extends OperatorCommand {
        @Parameters(paramLabel = "FILE", description = "CSV in UTF-8, with a header.")
        Path file;

        @Option(names = "--check", description = "Only read the file, and name its bad rows.")
        private boolean onlyChecks;

        abstract Sheets.Contents read();

        /** With places for the numbers of rows that are done, repeated and refused. */
        abstract String summary();

        @Override
        public Integer call() {
            Sheets.Contents contents = read();
            if (!contents.sheet().unreadColumns().isEmpty()) {
                err().println("Note: these columns are ignored: "
                        + String.join(", ", contents.sheet().unreadColumns()));
            }
            if (!contents.sheet().faults().isEmpty()) {
                name(contents.sheet().faults());
                throw new OperatorException("nothing was loaded. Mend those rows, and run this again");
            }
            if (onlyChecks) {
                out().printf(
                                "Rows read: %d. Nothing was loaded.%n",
                                contents.rows().size());
                return 0;
            }
            long now = venue().presentSequence();
            Load load = new Load(venue().query(client -> client.atLeast(now).sessionTerms(venue().sessionId())));
            List<Load.Row> rows = venue().query(client -> load.withoutRepeats(client.atLeast(now), contents.rows()));
            try (OperatorClient operator = operator()) {
                load.send(operator, rows);
            } catch (SessionException | OperatorException e) {
                throw new OperatorException(
                        e.getMessage() + ". The load is unfinished, and it is safe to run it again", e);
            } finally {
                name(load.refusals());
                out().println(summary()
                        .formatted(load.done(), load.repeated(), load.refusals().size()));
            }
            return load.refusals().isEmpty() ? 0 : 1;
        }

        private void name(SortedMap<Long, String> rows) {
            rows.forEach((number, why) -> err().println(file + ", row " + number + ": " + why));
        }
    }

    @Command(
            name = "load-accounts",
            description = "Open the accounts of a CSV file.",
            footer = {"", "Its columns are account and, if wanted, clearing, max_open_orders and max_icebergs."})
    public static final class Accounts extends LoadCommand {
        @Override
        Sheets.Contents read() {
            return Sheets.accounts(file);
        }

        @Override
        String summary() {
            return "Accounts opened: %d. Open already, and left as they are: %d. Refused: %d.";
        }
    }

    @Command(
            name = "load-transfers",
            description = "Book the deposits and withdrawals of a CSV file, each only once.",
            footer = {"", "  kind,account,amount,asset,reference", "  deposit,11,2500.50,USD,wire-1001"})
    public static final class Transfers extends LoadCommand {
        @Option(
                names = "--decimal",
                paramLabel = "point|comma",
                description = "The decimal mark. Default: the one that the amounts show.")
        private DecimalMark mark;

        @Override
        Sheets.Contents read() {
            return Sheets.transfers(file, relyingOn(Catalogue.of(venue())), Optional.ofNullable(mark));
        }

        @Override
        String summary() {
            return "Transfers booked: %d. Booked before: %d. Refused: %d.";
        }
    }
}
