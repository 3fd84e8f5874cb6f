package meridian.frontend.web;

import io.vertx.core.MultiMap;
import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import meridian.client.Decimals;

/** A request's parameters. Each accessor refuses a wrong one by saying what would be right. */
record Query(MultiMap parameters) {
    /** In the year 2100, so that a thousand months later is still in range of nanoseconds. */
    private static final long LATEST_MILLIS = 4_102_444_800_000L;

    private static final List<String> CATEGORIES = List.of("spot", "linear", "inverse", "option");

    private static final Pattern WHOLE_NUMBER = Pattern.compile("[0-9]{1,18}");
    private static final Pattern DECIMAL = Pattern.compile("[0-9.]{1,40}([eE][-+]?[0-9]{1,2})?");

    /** @param fields as {@link JsonText} reads them */
    static Query of(JsonObject fields) {
        MultiMap parameters = MultiMap.caseInsensitiveMultiMap();
        fields.getMap().forEach((name, value) -> {
            if (value instanceof String text) {
                parameters.add(name, text);
            } else if (value != null) {
                throw Refusal.badParameter(name + " must be a string, a number or a flag");
            }
        });
        return new Query(parameters);
    }

    void allowOnly(Set<String> names) {
        parameters.forEach((name, value) -> {
            if (!names.contains(name) && !value.isBlank()) {
                throw Refusal.badParameter("this venue does not take " + name + " in this request");
            }
        });
    }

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

    <T> T choice(String name, Map<String, T> meanings, T otherwise) {
        return has(name) ? choice(name, meanings) : otherwise;
    }

    <T> T choice(String name, Map<String, T> meanings) {
        T meaning = meanings.get(text(name));
        if (meaning == null) {
            throw Refusal.badParameter(name + " must be " + String.join(" or ", new TreeSet<>(meanings.keySet())));
        }
        return meaning;
    }

    /** A positive decimal as the venue's integer. It is never rounded. */
    long units(String name, int decimals) {
        try {
            long units = DECIMAL.matcher(text(name)).matches() ? Decimals.parse(text(name), decimals) : 0;
            if (units > 0) {
                return units;
            }
        } catch (IllegalArgumentException e) {
            throw Refusal.badParameter(name + ": " + e.getMessage());
        }
        throw Refusal.badParameter(name + " must be a positive decimal, with a point and without separators");
    }

    long number(String name, long otherwise, long least, long most) {
        if (!has(name)) {
            return otherwise;
        }
        long number = WHOLE_NUMBER.matcher(text(name)).matches() ? Long.parseLong(text(name)) : -1;
        if (number < least || number > most) {
            throw Refusal.badParameter(name + " must be a whole number from " + least + " to " + most);
        }
        return number;
    }
}
