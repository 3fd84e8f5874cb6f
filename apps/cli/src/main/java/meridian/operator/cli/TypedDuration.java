package meridian.operator.cli;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A whole number and its unit. The unit is required, and there is no m, which could be taken for minutes or months. */
public final class TypedDuration implements ITypeConverter<Duration> {
    private static final Pattern FORM = Pattern.compile("(\\d{1,10})(ms|s|min|h|d)");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "ms", ChronoUnit.MILLIS,
            "s", ChronoUnit.SECONDS,
            "min", ChronoUnit.MINUTES,
            "h", ChronoUnit.HOURS,
            "d", ChronoUnit.DAYS);

    public static Optional<Duration> parse(String text) {
        Matcher typed = FORM.matcher(text.strip());
        return typed.matches()
                ? Optional.of(Duration.of(Long.parseLong(typed.group(1)), UNITS.get(typed.group(2))))
                : Optional.empty();
    }

    @Override
    public Duration convert(String text) {
        return parse(text)
                .orElseThrow(() -> new TypeConversionException(
                        "'" + text + "' is not a whole number followed by ms, s, min, h or d"));
    }
}
