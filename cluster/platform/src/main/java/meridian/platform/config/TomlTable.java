package meridian.platform.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** One table of a TOML file, whose accessors refuse a wrong value by saying where it is and what would be right. */
public record TomlTable(String place, JsonNode content) {
    /** The whole of a file, which an error calls {@code what}. */
    public static TomlTable read(Path file, String what) {
        try {
            return new TomlTable(file.toString(), parse(file, TextFile.read(file)));
        } catch (IOException e) {
            throw new ConfigException(what + ": " + e.getMessage());
        }
    }

    static JsonNode parse(Path file, String toml) {
        try {
            return new TomlMapper().readTree(toml);
        } catch (JacksonException e) {
            int line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
            throw new ConfigException(file + (line > 0 ? ", line " + line : "") + " is not valid TOML: "
                    + e.getOriginalMessage() + TextFile.hintAt(toml, line));
        }
    }

    public void allowOnly(Collection<String> keys) {
        if (!content.isObject() && !content.isMissingNode()) {
            throw new ConfigException(place + " must be a table");
        }
        content.fieldNames().forEachRemaining(key -> {
            if (!keys.contains(key)) {
                throw refusal(key, "is unknown; use one of " + String.join(", ", keys));
            }
        });
    }

    public boolean has(String key) {
        return content.has(key);
    }

    public String text(String key, String example) {
        JsonNode value = content.path(key);
        if (!value.isTextual()) {
            throw refusal(key, complaint(value) + "; write it like " + key + " = \"" + example + "\"");
        }
        return value.asText();
    }

    /** A name or an address. Whether it exists shows only when it is used, since a name may come and go. */
    public String host(String key, String example) {
        return checkedHost(key, text(key, example));
    }

    /** None, if the key is missing. */
    public List<String> hosts(String key) {
        JsonNode list = content.path(key);
        if (has(key) && !(list.isArray() && list.valueStream().allMatch(JsonNode::isTextual))) {
            throw refusal(key, complaint(list) + "; write it like " + key + " = [\"10.0.0.1\", \"10.0.0.2\"]");
        }
        return list.valueStream().map(host -> checkedHost(key, host.asText())).toList();
    }

    private String checkedHost(String key, String host) {
        if (!host.matches("\\w[\\w.-]*|\\[?[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,}(%[\\w.-]+)?]?")) {
            throw refusal(key, "cannot be \"" + host + "\"; give a name or an address, with no blank and no port");
        }
        return host;
    }

    /** A blank at either end would name another directory than the one that was meant, and a node would start empty there. */
    public String path(String key, String example) {
        String path = text(key, example);
        if (path.matches("(?sU)\\s.*|.*\\s|.*\\p{Cntrl}.*")) {
            throw refusal(key, complaint(content.path(key)) + "; remove the blank or control character");
        }
        if (path.matches("~[\\w.-]*(/.*)?")) {
            throw refusal(
                    key,
                    complaint(content.path(key)) + ", since only a shell knows what ~ stands for; give the whole path."
                            + " If it is in use already, it lies beside this file, so write \"./" + path + "\"");
        }
        return path;
    }

    public long number(String key, long min, long max) {
        JsonNode value = content.path(key);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < min || value.asLong() > max) {
            throw refusal(key, complaint(value) + "; give a whole number from " + min + " to " + max);
        }
        return value.asLong();
    }

    public ConfigException refusal(String key, String problemAndFix) {
        return new ConfigException(place + ": '" + key + "' " + problemAndFix);
    }

    private static String complaint(JsonNode value) {
        return value.isMissingNode() ? "is missing" : "cannot be " + value;
    }
}
