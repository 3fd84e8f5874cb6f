package meridian.reference.model;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What tells two texts of one skeleton apart (docs/rules/transfers.md, "References that differ").
 *
 * @param breaks a bit for each, by how many letters and digits follow it
 * @param numbers of a day that was read from two numbers, and otherwise null
 */
record Shape(long breaks, String numbers) {
    static final Shape EMPTY = new Shape(0, null);

    private static final Pattern BREAK = Pattern.compile("(?<=\\d)[^A-Z0-9]+(?=\\d)");
    private static final Pattern TWO_NUMBERS = Pattern.compile("0*(\\d+)[ ,./-]+0*(\\d+)");

    static Shape ofText(String text) {
        String kept = text.toUpperCase(Locale.ROOT).replaceFirst("^0X", "").replaceFirst("\\.0+$", "");
        long breaks = 0;
        for (Matcher run = BREAK.matcher(kept); run.find(); ) {
            int following =
                    kept.substring(run.end()).replaceAll("[^A-Z0-9]", "").length();
            breaks |= run.group().isBlank() || following > 62 ? 0 : 1L << following;
        }
        return new Shape(breaks, null);
    }

    static Shape ofDays(String text) {
        Matcher parts = TWO_NUMBERS.matcher(text);
        return parts.matches() ? new Shape(0, parts.group(1) + " " + parts.group(2)) : EMPTY;
    }

    boolean isLike(Shape other) {
        if (numbers != null && other.numbers != null) {
            return numbers.equals(other.numbers);
        }
        long shared = breaks & other.breaks;
        return shared == breaks || shared == other.breaks;
    }
}
