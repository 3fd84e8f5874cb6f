package meridian.core.admin;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.core.state.SimilarTransfers;
import meridian.protocol.ReferenceText;

/** A spreadsheet keeps a date as a count of days, and saves that or the date in any other order, by its locale. The core may not use the JDK's calendar. */
final class SpreadsheetDays {
    private static final int FIRST_OF_1970 = 25_569;
    private static final long NANOS_PER_DAY = 86_400_000_000_000L;
    private static final Pattern SEPARATOR = Pattern.compile("[-/., ]+");
    private static final Pattern TWO_NUMBERS = Pattern.compile("([0-9]{1,4})" + SEPARATOR + "([0-9]{1,4})");
    private static final Pattern SMALL = Pattern.compile("[0-9]{1,2}");
    private static final Pattern YEAR = Pattern.compile("[0-9]{2}|[0-9]{4}");
    private static final List<String> READINGS = List.of("ymd", "dmy", "mdy", "ym", "my", "dm", "md");
    private static final List<String> MONTHS = List.of(
            "January",
            "February",
            "March",
            "April",
            "May",
            "June",
            "July",
            "August",
            "September",
            "October",
            "November",
            "December");

    private SpreadsheetDays() {}

    /** The counts that the text can stand for, ascending. */
    static List<String> of(String text, long nowNanos) {
        String[] parts = SEPARATOR.split(text, -1);
        return READINGS.stream()
                .filter(reading -> reading.length() == parts.length)
                .map(reading -> read(parts, reading, nowNanos))
                .filter(days -> days != 0)
                .sorted()
                .distinct()
                .map(String::valueOf)
                .filter(days -> !days.equals(ReferenceText.skeleton(text)))
                .toList();
    }

    /** No spreadsheet saves 1-2 as 2-1, so the days of two bare numbers keep those as their shape. */
    static long shapeOf(String text) {
        Matcher pair = TWO_NUMBERS.matcher(text);
        return pair.matches()
                ? -1 - 10_000L * Integer.parseInt(pair.group(1)) - Integer.parseInt(pair.group(2))
                : SimilarTransfers.NO_SHAPE;
    }

    /** Is 0 if that is no date. */
    private static int read(String[] parts, String reading, long nowNanos) {
        int year = reading.contains("y") ? year(parts[reading.indexOf('y')]) : yearAt(nowNanos);
        int month = month(parts[reading.indexOf('m')]);
        int day = reading.contains("d") ? small(parts[reading.indexOf('d')]) : 1;
        int days = firstOf(year, month) + day - 1;
        return year > 1900 && month >= 1 && month <= 12 && day >= 1 && days < firstOf(year, month + 1) ? days : 0;
    }

    /** Month 13 is the next January. */
    private static int firstOf(int year, int month) {
        return FIRST_OF_1970 + sinceYearZero(year, month) - sinceYearZero(1970, 1);
    }

    /** Years are taken to begin in March, so that a leap day comes last. Five months from then have 153 days. */
    private static int sinceYearZero(int year, int month) {
        int years = month < 3 ? year - 1 : year;
        int months = month < 3 ? month + 9 : month - 3;
        return 365 * years + years / 4 - years / 100 + years / 400 + (153 * months + 2) / 5;
    }

    private static int yearAt(long nowNanos) {
        long today = FIRST_OF_1970 + nowNanos / NANOS_PER_DAY;
        return IntStream.iterate(1970, year -> year + 1)
                .filter(year -> today < firstOf(year + 1, 1))
                .findFirst()
                .orElseThrow();
    }

    private static int year(String part) {
        if (!YEAR.matcher(part).matches()) {
            return 0;
        }
        int year = Integer.parseInt(part);
        return part.length() == 4 ? year : year + (year < 30 ? 2000 : 1900);
    }

    private static int month(String part) {
        for (String name : MONTHS) {
            if (part.equalsIgnoreCase(name) || part.equalsIgnoreCase(name.substring(0, 3))) {
                return MONTHS.indexOf(name) + 1;
            }
        }
        return small(part);
    }

    private static int small(String part) {
        return SMALL.matcher(part).matches() ? Integer.parseInt(part) : 0;
    }
}
