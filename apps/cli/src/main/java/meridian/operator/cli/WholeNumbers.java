package meridian.operator.cli;

import java.math.BigInteger;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Reads IDs, counts and rates. It refuses "2.000", which is two to some people and two thousand to others. */
final class WholeNumbers {
    private WholeNumbers() {}

    /** It applies to the commands that have been added so far. */
    static void addTo(CommandLine commands) {
        register(commands, short.class, Short.class, BigInteger::shortValueExact);
        register(commands, int.class, Integer.class, BigInteger::intValueExact);
        register(commands, long.class, Long.class, BigInteger::longValueExact);
    }

    private static <T> void register(
            CommandLine commands, Class<T> primitive, Class<T> boxed, Function<BigInteger, T> narrow) {
        commands.registerConverter(primitive, text -> read(text, narrow));
        commands.registerConverter(boxed, text -> read(text, narrow));
    }

    private static <T> T read(String text, Function<BigInteger, T> narrow) {
        try {
            return narrow.apply(new BigInteger(text.strip()));
        } catch (NumberFormatException e) {
            throw new TypeConversionException("'" + text + "' must be a whole number, without a point or separators");
        } catch (ArithmeticException e) {
            throw new TypeConversionException("'" + text + "' is too large");
        }
    }
}
