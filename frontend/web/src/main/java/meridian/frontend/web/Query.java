package meridian.frontend.web;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.client.Decimals;

/**
 * A request's parameters. Each accessor refuses a wrong one by saying what would be right. It notes which values have been read, so that a parameter
 * on which no code acts can be refused. For one thread at a time.
 */
final class Query {
    /** In the year 2100, so that a thousand months later is still in range of nanoseconds. */
    private static final long LATEST_MILLIS = 4_102_444_800_000L;

    private static final List<String> CATEGORIES = List.of("spot", "linear", "inverse", "option");

    private static final int MOST_DIGITS = 18;
    private static final Pattern DECIMAL = Pattern.compile("[0-9.]{1,40}([eE][-+]?[0-9]{1,2})?");

    final long receivedNanos = System.nanoTime();

    /** Most names differ in length, which is far quicker to compare. */
    private static final Comparator<String> IN_ANY_CASE = (one, other) -> one.length() != other.length()
            ? one.length() - other.length()
            : one.equals(other) ? 0 : one.compareToIgnoreCase(other);

    private static final class Parameter {
        final String value;
        boolean isRead;
        boolean isAmbiguous;

        Parameter(String value) {
            this.value = value;
        }
    }

    private final Map<String, Parameter> byName = new TreeMap<>(IN_ANY_CASE);
    private int unread;

    /** A blank value counts as none. */
    Query(Iterable<? extends Map.Entry<String, ?>> parameters) {
        for (Map.Entry<String, ?> parameter : parameters) {
            if (parameter.getValue() instanceof String text) {
                add(parameter.getKey(), text.strip());
            } else if (parameter.getValue() != null) {
                throw Refusal.badParameter(parameter.getKey() + " must be a string, a number or a flag");
            }
        }
    }

    /**
     * ccxt escapes nothing, and an {@code orderLinkId} that was cut short would name another order. So a plus sign and a semicolon stand for
     * themselves, and an ampersand that may be part of an ID is refused.
     */
    static Query ofUrl(String query) {
        List<Map.Entry<String, String>> parameters = new ArrayList<>();
        String previous = "";
        for (String piece : query.split("&", -1)) {
            String[] parts = piece.split("=", 2);
            if (parts.length == 2) {
                parameters.add(Map.entry(unescape(parts[0]), unescape(parts[1])));
            } else if (!piece.isEmpty() || OrderRequests.LINK_ID_FIELDS.contains(previous)) {
                throw Refusal.badParameter("each parameter is a name, = and a value, in which & is written as %26");
            }
            previous = parts[0];
        }
        return new Query(parameters);
    }

    private static String unescape(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw Refusal.badParameter("the query has a wrong percent escape");
        }
    }

    private void add(String name, String value) {
        if (!value.isEmpty()) {
            Parameter earlier = byName.putIfAbsent(name, new Parameter(value));
            if (earlier == null) {
                unread++;
            } else {
                earlier.isAmbiguous |= !earlier.value.equals(value);
            }
        }
    }

    /** To be called before the request has any effect, and before it is answered. */
    void refuseUnread() {
        if (unread > 0) {
            String names = byName.keySet().stream()
                    .filter(name -> !byName.get(name).isRead)
                    .sorted(String.CASE_INSENSITIVE_ORDER)
                    .collect(Collectors.joining(" or "));
            throw Refusal.badParameter("this venue does not take " + names + " in this request");
        }
    }

    /** For a parameter that may only say what is so anyway. */
    void allow(String name, String... meaningless) {
        if (has(name) && !List.of(meaningless).contains(text(name))) {
            throw Refusal.badParameter(name + " must be " + String.join(" or ", meaningless) + " here, or be left out");
        }
    }

    /** Gives a parameter that has been left out a value, which must then be read. */
    void byDefault(String name, String value) {
        if (!has(name)) {
            add(name, value);
        }
    }

    /** That does not count as reading it. */
    boolean has(String name) {
        return byName.containsKey(name);
    }

    String text(String name) {
        Parameter parameter = byName.get(name);
        if (parameter == null || parameter.isAmbiguous) {
            throw Refusal.badParameter(name + (parameter != null ? " is given twice" : " is missing"));
        }
        unread -= parameter.isRead ? 0 : 1;
        parameter.isRead = true;
        return parameter.value;
    }

    String text(String name, String otherwise) {
        return has(name) ? text(name) : otherwise;
    }

    /** For a list that has no pages. It passes with any limit that it fits, and with the one that ccxt sends unasked. */
    <T> List<T> whole(List<T> list, int ccxtsLimit) {
        if (limit(ccxtsLimit, ccxtsLimit) < Math.min(list.size(), ccxtsLimit)) {
            throw Refusal.badParameter("this list has no pages, so leave limit out");
        }
        return list;
    }

    String category() {
        String category = text("category");
        if (!CATEGORIES.contains(category)) {
            throw Refusal.badParameter("category must be spot or linear");
        }
        return category;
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
        String text = text(name);
        try {
            long units = DECIMAL.matcher(text).matches() ? Decimals.parse(text, decimals) : 0;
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
        String text = text(name);
        long number = isAllIn(text, '0', '9', MOST_DIGITS) ? Long.parseLong(text) : -1;
        if (number < least || number > most) {
            throw Refusal.badParameter(name + " must be a whole number from " + least + " to " + most);
        }
        return number;
    }

    /** For what every order has, since a pattern takes several times as long. */
    static boolean isAllIn(String text, char lowest, char highest, int mostChars) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < lowest || text.charAt(index) > highest) {
                return false;
            }
        }
        return text.length() <= mostChars;
    }
}
