package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks counts and rates that were typed with a point. This needs the text, because to TOML 60.000 is simply 60. */
final class TypedCounts {
    private static final Pattern WITH_A_POINT = Pattern.compile(
            "\\b(seed|sessions|accounts|instruments|resting_orders|book_levels|replicas|history_messages"
                    + "|order_subscribers|level_subscribers|makers|offline_positions|max_shed|max_shed_between_faults|rate)"
                    + "[\"']?\\s*=\\s*[\"']?\\+?([0-9_]+\\.[0-9_]+(?:[eE][+-]?[0-9]{1,3})?)");
    private static final Pattern THOUSANDS = Pattern.compile("[1-9][0-9]{0,2}\\.[0-9]{3}");

    private TypedCounts() {}

    static void check(String toml) {
        Matcher found = WITH_A_POINT.matcher(toml.replaceAll("#.*", ""));
        while (found.find()) {
            String key = found.group(1);
            String typed = found.group(2);
            require(
                    !THOUSANDS.matcher(typed).matches(),
                    key + " = " + typed + " is ambiguous; if the point groups thousands, write "
                            + typed.replace('.', '_'));
            BigDecimal value = new BigDecimal(typed.replace("_", "")).stripTrailingZeros();
            require(key.matches("rate|max_.*") || value.scale() <= 0, key + " = " + typed + " is not a whole number");
        }
    }
}
