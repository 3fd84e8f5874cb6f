import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** With sql=1, the history's table of fills has exactly the fills that traders were told (docs/history.md). */
final class Rows {
    private final Checker checker;
    private final Path file;
    /** Entries of the tape, by twice the execution ID plus the side. */
    private final Tape.Numbered told = new Tape.Numbered();

    Rows(Checker checker, Path directory) {
        this.checker = checker;
        file = directory.resolve("rows.txt");
    }

    void sawFill(long entry, byte[] fill) { told.set(2 * Bytes.i64(fill, 32) + Bytes.u8(fill, 42), entry); }

    void check() {
        if (checker.market.number("sql") == 0) return;
        try (Stream<String> lines = Files.lines(file)) {
            lines.forEach(line -> check(Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (int place = 1; place <= told.last; place++) {
            long entry = told.get(place);
            if (entry != 0) checker.findings.broken("wrong-row", () -> "no row has " + Findings.hex(checker.tape.bytes(entry)));
        }
    }

    private void check(long[] row) {
        long entry = told.get(2 * row[0] + row[1]);
        if (entry == 0 && row[2] > checker.sessions.horizon) return;
        told.set(2 * row[0] + row[1], 0);
        checker.findings.count("rows of fills", 1);
        if (entry == 0 || !Arrays.equals(row, asRow(entry))) checker.findings.broken("wrong-row", () -> Arrays.toString(row) + " is not a fill that was told, or is there twice");
    }

    private long[] asRow(long entry) {
        byte[] fill = checker.tape.bytes(entry);
        return new long[] {Bytes.i64(fill, 32), Bytes.u8(fill, 42), Bytes.i64(fill, 0), Bytes.i64(fill, 8), Market.account(checker.tape.who(entry)), Bytes.i16(fill, 40),
                Bytes.i64(fill, 24), Bytes.i64(fill, 44), Bytes.i64(fill, 52), Bytes.i64(fill, 60), Bytes.i64(fill, 68), Bytes.i64(fill, 76), Bytes.i64(fill, 84)};
    }
}
