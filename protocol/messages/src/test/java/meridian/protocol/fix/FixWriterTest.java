package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FixWriterTest {
    private final FixWriter writer = new FixWriter(Fix.VENUE, "FIRM");

    @Test
    void numbersOfEveryLengthAreWrittenAsTheLibraryWritesThem() {
        SplittableRandom random = new SplittableRandom(1);
        for (int each = 0; each < 100_000; each++) {
            expectWritten(random.nextLong() >> random.nextInt(Long.SIZE), random.nextInt(23));
            expectWritten(each % 10_000 * 10_001L, 0);
        }
        for (int zeros = 0; zeros <= 18; zeros++) {
            long power = BigDecimal.TEN.pow(zeros).longValueExact();
            for (int decimals = 0; decimals < 23; decimals++) {
                expectWritten(power, decimals);
                expectWritten(1 - power, decimals);
                expectWritten(Long.MAX_VALUE, decimals);
            }
        }
    }

    private void expectWritten(long units, int decimals) {
        writer.begin(Fix.HEARTBEAT, 1, 0).decimal(Tag.LAST_PX, units, decimals).integer(Tag.ORDER_ID, units);
        String message = writer.finish().getStringWithoutLengthAscii(writer.offset(), writer.length());
        int sum = message.substring(0, message.length() - Fix.TRAILER_BYTES)
                .chars()
                .sum();

        assertThat(message.replace('\u0001', '|'))
                .endsWith(String.format(
                        Locale.ROOT,
                        "|31=%s|37=%d|10=%03d|",
                        BigDecimal.valueOf(units, decimals).toPlainString(),
                        units,
                        sum % 256));
    }
}
