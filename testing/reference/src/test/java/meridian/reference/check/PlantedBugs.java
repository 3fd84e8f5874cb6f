package meridian.reference.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.reference.check.Run.Seen;
import meridian.reference.check.Violations.Kind;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts from a faultless run, changes one thing, and sees what the checker makes of it. */
abstract class PlantedBugs {
    static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    static final int RECORDS = 8_000;

    final Run run = new Run(3).upTo(RECORDS).untilEventful();

    @TempDir
    Path directory;

    Verdict expectNothingWrong() throws IOException {
        Verdict verdict = run.judge(directory);
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.unanswered()).isZero();
        return verdict;
    }

    Verdict expect(Kind kind, String words) throws IOException {
        Verdict verdict = run.judge(directory);
        assertThat(verdict.violations()).anyMatch(line -> line.startsWith(kind + ":") && line.contains(words));
        return verdict;
    }

    static void addOne(Seen event, int fieldOffset) {
        event.message.putLong(BODY + fieldOffset, event.message.getLong(BODY + fieldOffset) + 1);
    }
}
