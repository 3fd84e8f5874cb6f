package meridian.reference.model;

import java.time.LocalDate;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The days as which a reference's text may be read (section 9). */
final class Days {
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
    private static final long DAYS_BEFORE_1970 = 25_569;

    private final SortedSet<Long> found = new TreeSet<>();

    private Days() {}

    static List<String> of(Reference reference, Venue venue) {
        String[] parts = reference.text().split("[ ,./-]+", -1);
        Days days = new Days();
        if (venue.version >= 5 && parts.length == 3) {
            days.read(parts[0], parts[1], parts[2]);
            days.read(parts[2], parts[1], parts[0]);
            days.read(parts[2], parts[0], parts[1]);
        } else if (venue.version >= 5 && parts.length == 2) {
            String year = Integer.toString(LocalDate.ofEpochDay(venue.nowNanos / (86_400 * Numbers.SECOND))
                    .getYear());
            days.read(parts[0], parts[1], "1");
            days.read(parts[1], parts[0], "1");
            days.read(year, parts[1], parts[0]);
            days.read(year, parts[0], parts[1]);
        }
        return days.found.stream()
                .map(String::valueOf)
                .filter(day -> !day.equals(reference.skeleton()))
                .toList();
    }

    private void read(String year, String month, String day) {
        int number = month.matches("\\d\\d?") ? Integer.parseInt(month) : 0;
        for (String name : MONTHS) {
            if (month.equalsIgnoreCase(name) || month.equalsIgnoreCase(name.substring(0, 3))) {
                number = MONTHS.indexOf(name) + 1;
            }
        }
        if (!year.matches("\\d\\d(\\d\\d)?") || !day.matches("\\d\\d?") || !Numbers.between(number, 1, 12)) {
            return;
        }
        int whole = year.length() == 2 ? 1930 + (Integer.parseInt(year) + 70) % 100 : Integer.parseInt(year);
        LocalDate first = LocalDate.of(whole, number, 1);
        if (whole >= 1901 && Numbers.between(Integer.parseInt(day), 1, first.lengthOfMonth())) {
            found.add(DAYS_BEFORE_1970 + first.toEpochDay() + Integer.parseInt(day) - 1);
        }
    }
}
