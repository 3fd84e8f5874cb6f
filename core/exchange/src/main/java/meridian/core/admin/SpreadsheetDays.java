package meridian.core.admin;

import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import meridian.protocol.ReferenceText;

/** A spreadsheet keeps a date as a count of days, and saves that or the date in any other order, by its locale. */
final class SpreadsheetDays {
    private static final LocalDate DAY_ZERO = LocalDate.of(1899, 12, 30);
    private static final Pattern SEPARATOR = Pattern.compile("[-/., ]+");
    private static final Pattern SMALL = Pattern.compile("[0-9]{1,2}");
    private static final Pattern YEAR = Pattern.compile("[0-9]{2}|[0-9]{4}");
    private static final List<String> READINGS = List.of("ymd", "dmy", "mdy", "ym", "my", "dm", "md");

    private SpreadsheetDays() {}

    /** The counts that the text can stand for, ascending. */
    static List<String> of(String text, long nowNanos) {
        String[] parts = SEPARATOR.split(text.toUpperCase(Locale.ROOT), -1);
        int presentYear =
                LocalDate.ofEpochDay(TimeUnit.NANOSECONDS.toDays(nowNanos)).getYear();
        return READINGS.stream()
                .filter(reading -> reading.length() == parts.length)
                .map(reading -> read(parts, reading, presentYear))
                .filter(Objects::nonNull)
                .sorted()
                .distinct()
                .map(date -> Long.toString(ChronoUnit.DAYS.between(DAY_ZERO, date)))
                .filter(days -> !days.equals(ReferenceText.skeleton(text)))
                .toList();
    }

    /** Null if that is no date. */
    private static LocalDate read(String[] parts, String reading, int presentYear) {
        int year = reading.contains("y") ? year(parts[reading.indexOf('y')]) : presentYear;
        int month = month(parts[reading.indexOf('m')]);
        int day = reading.contains("d") ? small(parts[reading.indexOf('d')]) : 1;
        return year > 1900
                        && month >= 1
                        && month <= 12
                        && YearMonth.of(year, month).isValidDay(day)
                ? LocalDate.of(year, month, day)
                : null;
    }

    private static int year(String part) {
        if (!YEAR.matcher(part).matches()) {
            return 0;
        }
        int year = Integer.parseInt(part);
        return part.length() == 4 ? year : year + (year < 30 ? 2000 : 1900);
    }

    private static int month(String part) {
        for (Month month : Month.values()) {
            if (part.equals(month.name()) || (part.length() == 3 && month.name().startsWith(part))) {
                return month.getValue();
            }
        }
        return small(part);
    }

    private static int small(String part) {
        return SMALL.matcher(part).matches() ? Integer.parseInt(part) : 0;
    }
}
