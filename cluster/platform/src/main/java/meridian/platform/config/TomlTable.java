package meridian.platform.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;

/** One table of a TOML file, whose accessors refuse a wrong value by saying where it is and what would be right. */
record TomlTable(String place, JsonNode content) {
    void allowOnly(Collection<String> keys) {
        if (!content.isObject() && !content.isMissingNode()) {
            throw new ConfigException(place + " must be a table");
        }
        content.fieldNames().forEachRemaining(key -> {
            if (!keys.contains(key)) {
                throw refusal(key, "is unknown; use one of " + String.join(", ", keys));
            }
        });
    }

    boolean has(String key) {
        return content.has(key);
    }

    String text(String key, String example) {
        JsonNode value = content.path(key);
        if (!value.isTextual()) {
            throw refusal(key, complaint(value) + "; write it like " + key + " = \"" + example + "\"");
        }
        return value.asText();
    }

    /** A name or an address. Whether it exists shows only when it is used, since a name may come and go. */
    String host(String key, String example) {
        String host = text(key, example);
        if (!host.matches("[\\w.-]+|\\[?[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,}(%[\\w.-]+)?]?")) {
            throw refusal(key, "cannot be \"" + host + "\"; give a name or an address, with no blank and no port");
        }
        return host;
    }

    /** A blank at either end would name another directory than the one that was meant, and a node would start empty there. */
    String path(String key, String example) {
        String path = text(key, example);
        if (path.matches("(?sU)\\s.*|.*\\s|.*\\p{Cntrl}.*")) {
            throw refusal(key, complaint(content.path(key)) + "; remove the blank or control character");
        }
        return path;
    }

    long number(String key, long min, long max) {
        JsonNode value = content.path(key);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < min || value.asLong() > max) {
            throw refusal(key, complaint(value) + "; give a whole number from " + min + " to " + max);
        }
        return value.asLong();
    }

    ConfigException refusal(String key, String problemAndFix) {
        return new ConfigException(place + ": '" + key + "' " + problemAndFix);
    }

    private static String complaint(JsonNode value) {
        return value.isMissingNode() ? "is missing" : "cannot be " + value;
    }
}
