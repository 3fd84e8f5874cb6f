package meridian.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RapidhashTest {
    @Test
    void itAgreesWithTheLibraryAtEveryLength() {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 30_000; step++) {
            byte[] bytes = new byte[step % 7 + step % 300];
            random.nextBytes(bytes);
            assertThat(Rapidhash.of(bytes, step % 7, step % 300))
                    .isEqualTo(Hashing.rapidhashV3().hashBytesToLong(bytes, step % 7, step % 300));
        }
    }
}
