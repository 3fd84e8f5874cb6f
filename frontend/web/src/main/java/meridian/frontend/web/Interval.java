package meridian.frontend.web;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;

/** The length of a candle. Times are in milliseconds, and periods are aligned in UTC. */
record Interval(int count, ChronoUnit unit) {
    static Interval named(String name) {
        return switch (name) {
            case "1", "3", "5", "15", "30", "60", "120", "240", "360", "720" ->
                new Interval(Integer.parseInt(name), ChronoUnit.MINUTES);
            case "D" -> new Interval(1, ChronoUnit.DAYS);
            case "W" -> new Interval(1, ChronoUnit.WEEKS);
            case "M" -> new Interval(1, ChronoUnit.MONTHS);
            default ->
                throw Refusal.badParameter("interval must be 1, 3, 5, 15, 30, 60, 120, 240, 360, 720, D, W or M");
        };
    }

    /** The start of the period that lies so many after the one with this time in it. */
    long start(long millis, int periodsLater) {
        OffsetDateTime time = Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC);
        OffsetDateTime day = time.truncatedTo(ChronoUnit.DAYS);
        OffsetDateTime start = switch (unit) {
            case MINUTES -> day.plusMinutes(ChronoUnit.MINUTES.between(day, time) / count * count);
            case WEEKS -> day.with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY));
            case MONTHS -> day.withDayOfMonth(1);
            default -> day;
        };
        return start.plus((long) count * periodsLater, unit).toInstant().toEpochMilli();
    }
}
