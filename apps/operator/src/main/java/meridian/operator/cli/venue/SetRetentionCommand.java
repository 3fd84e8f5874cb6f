package meridian.operator.cli.venue;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-retention",
        description = "Set how long the sequence, responses and reports are kept.",
        footer = {"", "Whatever is older than a shorter period may be deleted at once, and cannot be had again."})
public final class SetRetentionCommand extends OperatorCommand {
    private static final Pattern PERIOD = Pattern.compile("(\\d{1,10})(s|min|h|d)");
    private static final Map<String, TimeUnit> UNITS =
            Map.of("s", TimeUnit.SECONDS, "min", TimeUnit.MINUTES, "h", TimeUnit.HOURS, "d", TimeUnit.DAYS);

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
        Matcher typed = PERIOD.matcher(period.strip());
        long seconds = typed.matches() ? UNITS.get(typed.group(2)).toSeconds(Long.parseLong(typed.group(1))) : 0;
        if (seconds < 1 || seconds > Integer.MAX_VALUE) {
            throw new OperatorException(
                    "PERIOD must be a whole number followed by s, min, h or d, from 1s to 24855d, and not '" + period
                            + "'");
        }
        return (int) seconds;
    }
}
