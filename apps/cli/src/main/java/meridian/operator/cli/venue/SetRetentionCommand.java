package meridian.operator.cli.venue;

import java.time.Duration;
import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cli.TypedDuration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-retention",
        description = "Set how long the sequence, responses and reports are kept.",
        footer = {"", "Whatever is older than a shorter period may be deleted at once, and cannot be had again."})
public final class SetRetentionCommand extends OperatorCommand {
    @Parameters(paramLabel = "PERIOD", description = "A whole number and its unit: s, min, h or d. At first 4d.")
    private String period;

    @Override
    public Integer call() {
        int seconds = seconds();
        return request(
                "The sequence, responses and reports are kept for " + period,
                operator -> operator.setRetention(seconds),
                Map.of());
    }

    /** The unit is required, and there is no m, since days that were taken for seconds or months for minutes would delete history. */
    private int seconds() {
        long seconds = TypedDuration.parse(period).map(Duration::toSeconds).orElse(0L);
        if (period.strip().endsWith("ms") || seconds < 1 || seconds > Integer.MAX_VALUE) {
            throw new OperatorException(
                    "PERIOD must be a whole number followed by s, min, h or d, from 1s to 24855d, and not '" + period
                            + "'");
        }
        return (int) seconds;
    }
}
