package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TagTest {
    private final Tag tag = new Tag();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anyByteAtAnyPlaceOfATagOfAnyLengthIsJudgedAsTheRulesSay() {
        for (int length = 0; length <= tag.bytes.length; length++) {
            for (int place = 0; place < tag.bytes.length; place++) {
                for (int value = 0; value < 1 << Byte.SIZE; value++) {
                    fill(length);
                    tag.bytes[place] = (byte) value;
                    boolean isPrintable = value > ' ' && value <= '~';
                    boolean isValid = isPrintable ? place <= length : value == 0 && place >= length - 1;
                    assertThat(tag.pack()).isEqualTo(isValid);
                }
            }
        }
    }

    @Test
    void itsWordsHoldItsCharactersInOrderAndGiveThemBack() {
        for (int trial = 0; trial < 10_000; trial++) {
            int length = trial % (tag.bytes.length + 1);
            fill(length);
            byte[] sent = tag.bytes.clone();

            tag.pack();
            Arrays.fill(tag.bytes, (byte) -1);
            tag.unpack();

            assertThat(tag.text()).isEqualTo(new String(sent, 0, length, StandardCharsets.US_ASCII));
            assertThat(tag.bytes).isEqualTo(sent);
        }
    }

    private void fill(int length) {
        for (int at = 0; at < tag.bytes.length; at++) {
            tag.bytes[at] = (byte) (at < length ? random.nextInt('!', '~' + 1) : 0);
        }
    }
}
