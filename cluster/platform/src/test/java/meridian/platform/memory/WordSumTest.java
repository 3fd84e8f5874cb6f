package meridian.platform.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class WordSumTest {
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[64]);

    @Test
    void aCopyHasTheSameBytesAndSumAndEveryBitOfTheMessageCounts() {
        new Random(1).nextBytes(message.byteArray());
        for (int length = Long.BYTES; length <= 40; length++) {
            UnsafeBuffer copy = new UnsafeBuffer(ByteBuffer.allocateDirect(64));
            long sum = WordSum.copy(7, message, 3, length, copy, 5);

            for (int at = 0; at < copy.capacity(); at++) {
                boolean inside = at >= 5 && at < 5 + length;
                assertThat(copy.getByte(at)).isEqualTo(inside ? message.getByte(at - 2) : 0);
                for (int bit = 1; bit <= 0x80; bit <<= 1) {
                    copy.putByte(at, (byte) (copy.getByte(at) ^ bit));
                    assertThat(WordSum.of(7, copy, 5, length) != sum).isEqualTo(inside);
                    copy.putByte(at, (byte) (copy.getByte(at) ^ bit));
                }
            }
        }
    }

    @Test
    void nothingOutsideABufferIsTouched() {
        UnsafeBuffer small = new UnsafeBuffer(new byte[16]);
        for (int[] place : new int[][] {{-1, 8}, {0, 7}, {0, -8}, {9, 8}, {8, Integer.MAX_VALUE}}) {
            assertThatThrownBy(() -> WordSum.of(0, small, place[0], place[1]))
                    .isInstanceOf(IndexOutOfBoundsException.class);
            assertThatThrownBy(() -> WordSum.copy(0, message, 0, place[1], small, place[0]))
                    .isInstanceOf(IndexOutOfBoundsException.class);
        }
    }
}
