package meridian.harness.differential;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import meridian.core.Core;
import meridian.harness.watch.SequenceFiles;
import meridian.operator.OperatorException;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.reference.check.Messages;
import meridian.reference.model.Exchange;
import org.agrona.DirectBuffer;

/** Gives the sequence of a run to this build's core and to the model, and stops at the first record on which they differ. */
public final class Comparison implements RecordHandler {
    private final Outputs outputs = new Outputs();
    private final Exchange model = new Exchange(Output.collectInto(outputs.ofModel));
    final Core core = new Core(Output.collectInto(outputs.ofCore));
    private final long lastRecord;
    private Result result;

    public record Result(boolean agree, String description) {}

    Comparison(long lastRecord) {
        this.lastRecord = lastRecord;
    }

    /** @param lastRecord if they agree up to this one, it stops there and shows what they gave for it */
    public static Result of(Path directory, long lastRecord) throws IOException {
        Comparison comparison = new Comparison(lastRecord);
        SequenceFiles files = new SequenceFiles(directory);
        files.play(comparison.model.votes(), () -> false);
        files.play(comparison, () -> comparison.result != null);
        return comparison.result();
    }

    Result result() {
        return result != null
                ? result
                : new Result(true, "The core and the model agree on all %,d records.%n".formatted(core.sequence()));
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (result != null) {
            return;
        }
        if (sequence != core.sequence() + 1) {
            throw new OperatorException("the files lack record " + (core.sequence() + 1));
        }
        outputs.clear();
        model.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        if (model.rejectedLastRecord()) {
            core.reject(sequence);
        }
        core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        Optional<String> difference = outputs.firstDifference();
        if (difference.isPresent() || sequence == lastRecord) {
            String finding = difference
                    .map(pair -> "first differ at record %,d:%n%s".formatted(sequence, pair))
                    .orElse("agree up to and including record %,d.".formatted(sequence));
            String record = Messages.describe(Output.copy(payload, offset, length));
            result = new Result(
                    difference.isEmpty(),
                    "The core and the model %s%nThe record is a %s from %d: %s%n%s"
                            .formatted(finding, kind, writerId, record, outputs));
        }
    }
}
