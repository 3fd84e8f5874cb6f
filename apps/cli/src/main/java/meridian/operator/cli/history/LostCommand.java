package meridian.operator.cli.history;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.Core;
import meridian.history.rows.RecordOutput;
import meridian.history.rows.Recorder;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.history.LostRecords;
import meridian.operator.history.Past;
import meridian.platform.disk.OwnerOnly;
import meridian.replica.poison.StoredVotes;
import meridian.stream.block.RecordCursor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "lost",
        description = "List the orders, fills and transfers in records that the venue has lost, as after a promotion.",
        footer = {
            "",
            "It writes a CSV file for each table of the SQL history that those records would have added to. docs/history.md has the columns."
        })
public final class LostCommand extends ClusterCommand {
    private static final int ROWS_AT_A_TIME = 10_000;

    @Parameters(
            paramLabel = "DIR",
            arity = "1..*",
            description = "The abandoned/ directories of the old site's sequencers and relays, or copies of them.")
    private List<Path> paths;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "DIR",
            description = "Where to write the lists. It must not exist yet.")
    private Path destination;

    private final Map<Table, Sheet> sheets = new EnumMap<>(Table.class);

    private record Sheet(PrintWriter file, Lines lines, AtomicLong rows) {}

    @Override
    public Integer call() throws IOException {
        if (Files.exists(destination)) {
            throw new OperatorException(destination + " is already there; name a new directory");
        }
        List<String> unlisted = new ArrayList<>();
        try (Past past = new Past(target.cluster())) {
            List<LostRecords> losses = LostRecords.among(paths, past.timelines());
            if (losses.isEmpty()) {
                out().println("Those files hold no record that the venue has lost.");
            }
            for (LostRecords lost : losses) {
                long lastKept = lost.first() - 1;
                if (lastKept < past.head() && past.isOfThisHistory(lastKept, lost.previousDigest())) {
                    execute(lost, past).ifPresent(unlisted::add);
                    report(lost);
                } else {
                    unlisted.add("the records in " + lost.directory() + " do not follow on from record " + lastKept
                            + " of this venue, or it no longer keeps that record");
                }
            }
        } finally {
            sheets.values().forEach(sheet -> sheet.file().close());
        }
        if (!unlisted.isEmpty()) {
            throw new OperatorException(String.join(";\n", unlisted));
        }
        return 0;
    }

    /** Of the rows since the last report. */
    private void report(LostRecords lost) {
        out().printf("Records %d to %d were lost, and are in %s.%n", lost.first(), lost.last(), lost.directory());
        sheets.forEach((table, sheet) -> {
            if (sheet.file().checkError()) {
                throw new OperatorException("cannot write " + fileOf(table));
            }
            out().printf("%9d rows in %s%n", sheet.rows().getAndSet(0), fileOf(table));
        });
    }

    /** Returns why the list stops short, if it does. */
    private Optional<String> execute(LostRecords lost, Past past) throws IOException {
        long lastKept = lost.first() - 1;
        RecordOutput output = new RecordOutput();
        Core core = past.coreAt(lastKept, output);
        Recorder recorder = new Recorder(core, output, lastKept);
        OwnerOnly.directory(destination);
        List.of(Table.ORDER_EVENTS, Table.FILLS, Table.TRANSFERS).forEach(this::sheetOf);
        StoredVotes votes = new StoredVotes();
        lost.forEachBlock(votes::note);
        RecordCursor records = new RecordCursor();
        AtomicLong next = new AtomicLong(lost.first());
        Optional<String> shortfall = Optional.empty();
        try {
            lost.forEachBlock(block -> {
                for (records.open(block, next.get()); records.hasNext(); next.incrementAndGet()) {
                    votes.judgeNext(core, block.timelineId());
                    records.deliver(recorder, 1);
                }
                if (recorder.rowCount() >= ROWS_AT_A_TIME) {
                    recorder.cut().tables().forEach(this::write);
                }
            });
        } catch (OperatorException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError | AssertionError e) {
            shortfall = Optional.of("the lists end before record " + next + ", which throws " + e
                    + ". If trading halted there, nobody has heard of a later one");
        }
        recorder.cut().tables().forEach(this::write);
        return shortfall;
    }

    private void write(Table table, Rows rows) {
        Sheet sheet = sheetOf(table);
        Object[] cells = new Object[rows.width()];
        for (int row = 0; row < rows.count(); row++) {
            for (int column = 0; column < cells.length; column++) {
                long number = rows.number(row, column);
                cells[column] = number == Rows.NULL ? null : Objects.requireNonNullElse(rows.text(row, column), number);
            }
            sheet.lines().print(cells);
        }
        sheet.rows().addAndGet(rows.count());
    }

    private Sheet sheetOf(Table table) {
        return sheets.computeIfAbsent(table, absent -> {
            try {
                PrintWriter file = new PrintWriter(Files.newBufferedWriter(fileOf(table)));
                return new Sheet(file, Lines.csv(file, table.columns()), new AtomicLong());
            } catch (IOException e) {
                throw new OperatorException("cannot write " + fileOf(table) + ": " + e, e);
            }
        });
    }

    private Path fileOf(Table table) {
        return destination.resolve(table.label() + ".csv");
    }
}
