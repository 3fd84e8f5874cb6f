package meridian.operator.cli.trading;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.OperatorException;
import meridian.operator.cli.TypedDuration;
import meridian.operator.venue.Venue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "cancel-after", description = "Cancel a session's orders after a time, unless this is given again.")
public final class CancelAfterCommand extends TraderCommand {
    @Parameters(
            paramLabel = "TIME",
            converter = TypedDuration.class,
            description = "From 500ms to 10min, or 0s to turn the timer off.")
    private Duration time;

    @Override
    public Integer call() {
        if (!time.isZero() && (time.toMillis() < 500 || time.compareTo(Duration.ofMinutes(10)) > 0)) {
            throw new OperatorException("TIME must be from 500ms to 10min, or 0s");
        }
        try (TraderClient trader = venue().trader(response -> {})) {
            Response.Done done = Venue.outcome(trader.cancelAfter(time));
            Instant end = Instant.ofEpochSecond(0, done.timeNanos()).plus(time).truncatedTo(ChronoUnit.MILLIS);
            out().printf(
                            "The timer %s (sequence %d).%n",
                            time.isZero() ? "is off" : "runs out at " + end, done.sequence());
        }
        return 0;
    }
}
