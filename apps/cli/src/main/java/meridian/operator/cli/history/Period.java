package meridian.operator.cli.history;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import meridian.operator.OperatorException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options for a span of venue time. */
public final class Period {
    private static final DateTimeFormatter SHOWN = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Moment.class,
            description = "Such as 2027-01-08 or 2027-01-08T09:30, in UTC unless it has an offset.")
    private long fromNanos;

    @Option(
            names = "--before",
            paramLabel = "TIME",
            converter = Moment.class,
            description = "The end, which is left out. Default: none.")
    private long beforeNanos = Long.MAX_VALUE;

    long fromNanos() {
        return fromNanos;
    }

    long beforeNanos() {
        if (beforeNanos <= fromNanos) {
            throw new OperatorException("--before must be later than --from; for one day, name the day after it");
        }
        return beforeNanos;
    }

    static String format(long timeNanos) {
        return SHOWN.format(Instant.EPOCH.plusNanos(timeNanos));
    }

    public static final class Moment implements ITypeConverter<Long> {
        private static final DateTimeFormatter TYPED = new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .append(DateTimeFormatter.ISO_LOCAL_DATE)
                .optionalStart()
                .appendLiteral('T')
                .append(DateTimeFormatter.ISO_LOCAL_TIME)
                .appendPattern("[XXX][X]")
                .optionalEnd()
                .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
                .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
                .toFormatter(Locale.ROOT)
                .withResolverStyle(ResolverStyle.STRICT);

        @Override
        public Long convert(String text) {
            try {
                Instant moment = OffsetDateTime.parse(text.strip().replace(' ', 'T'), TYPED)
                        .toInstant();
                return ChronoUnit.NANOS.between(Instant.EPOCH, moment);
            } catch (DateTimeException | ArithmeticException e) {
                throw new TypeConversionException(
                        "'" + text + "' is not a time like 2027-01-08 or 2027-01-08T09:30, from 1970 to 2261");
            }
        }
    }
}
