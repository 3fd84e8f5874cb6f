package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FixNumbersTest {
    @Test
    void numbersOfEveryLengthAreWrittenAsBigDecimalWritesThemAndReadBack() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] bytes = new byte[64];
        for (int count = 0; count < 20_000; count++) {
            long units = count % 3 == 0
                    ? Digits.tenTo(random.nextInt(19)) - random.nextInt(2)
                    : random.nextLong() >>> random.nextInt(2, 64);
            int decimals = random.nextInt(23);
            String text =
                    new String(bytes, 0, Digits.writeDecimal(bytes, 0, units, decimals), StandardCharsets.US_ASCII);

            assertThat(text).isEqualTo(BigDecimal.valueOf(units, decimals).toPlainString());
            FixMessage message = indexed("6=" + text + "\00114=-" + text + "\001381=" + units);
            assertThat(new long[] {message.units(6), -message.units(14), message.integer(381)})
                    .containsOnly(units);
        }
    }

    @Test
    void anyOtherByteAnywhereInANumberIsRefused() {
        for (char other = 0; other <= 0xFF; other++) {
            for (int place = 0; place < 18 && other != Fix.SEPARATOR && (other < '0' || other > '9'); place++) {
                FixMessage message = indexed("38=" + "9".repeat(place) + other + "0".repeat(17 - place));
                assertThatThrownBy(() -> message.integer(38)).isInstanceOf(FixFormatException.class);
            }
        }
    }

    private static FixMessage indexed(String fields) {
        String body = "35=8\001" + fields + "\001";
        FixMessage message = new FixMessage((body + "77777777").getBytes(StandardCharsets.ISO_8859_1));
        assertThat(message.index(0, body.length())).isTrue();
        return message;
    }
}
