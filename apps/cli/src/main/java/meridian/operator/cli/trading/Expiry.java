package meridian.operator.cli.trading;

import java.time.Instant;
import meridian.operator.cli.TypedDuration;
import meridian.operator.cli.history.Period;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A moment, or a time from now by this machine's clock. */
final class Expiry implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
        try {
            return TypedDuration.parse(text)
                    .map(Instant.now()::plus)
                    .orElseGet(() -> Instant.ofEpochSecond(0, new Period.Moment().convert(text)));
        } catch (TypeConversionException e) {
            throw new TypeConversionException(e.getMessage() + ", nor a time from now like 30s, 15min, 2h or 7d");
        }
    }
}
