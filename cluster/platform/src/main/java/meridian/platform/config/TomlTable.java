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
