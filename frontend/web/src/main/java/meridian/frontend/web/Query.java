package meridian.frontend.web;

import io.vertx.core.MultiMap;
import java.util.List;

/** A request's parameters. Each accessor refuses a wrong one by saying what would be right. */
record Query(MultiMap parameters) {
    /** In the year 2100, so that a thousand months later is still in range of nanoseconds. */
    private static final long LATEST_MILLIS = 4_102_444_800_000L;

    private static final List<String> CATEGORIES = List.of("spot", "linear", "inverse", "option");

    boolean has(String name) {
        return parameters.contains(name) && !parameters.get(name).isBlank();
    }

    String text(String name) {
        if (!has(name)) {
            throw Refusal.badParameter(name + " is missing");
        }
        return parameters.get(name).strip();
    }

    String category() {
        if (!CATEGORIES.contains(text("category"))) {
            throw Refusal.badParameter("category must be spot or linear");
        }
        return text("category");
    }

    int limit(int usual, int most) {
        return (int) Math.min(most, number("limit", usual, 1, Integer.MAX_VALUE));
    }

    long millis(String name, long otherwise) {
        return number(name, otherwise, 0, LATEST_MILLIS);
    }

    private long number(String name, long otherwise, long least, long most) {
        if (!has(name)) {
            return otherwise;
        }
        long number = text(name).matches("[0-9]{1,18}") ? Long.parseLong(text(name)) : -1;
        if (number < least || number > most) {
            throw Refusal.badParameter(name + " must be a whole number from " + least + " to " + most);
        }
        return number;
    }
}
