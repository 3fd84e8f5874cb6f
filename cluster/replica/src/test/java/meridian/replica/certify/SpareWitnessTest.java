package meridian.replica.certify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which witness the venue waits for. All keep up for a second, and then each applies that many records of 1,000 in a sample. */
class SpareWitnessTest {
    @ParameterizedTest
    @CsvSource({
        "1000 1000 1000, 0",
        "1000 500 1000, 2",
        "1000 1000 0, 0",
        "1000 1000 10, 0",
        "1000 1000 1000 1000 500, 0",
        "1000 1000 1000 300 500, 5",
        "1000 0 1000 300 1000, 4",
        "1000 0 1000 0 1000, 0"
    })
    void itIsTheOneThatTheLossOfAnotherWouldMakeNecessary(String paces, int expected) {
        String[] pace = paces.split(" ", -1);
        int[] witnesses = IntStream.rangeClosed(1, pace.length).toArray();
        long[] applied = new long[pace.length];
        SpareWitness spare = new SpareWitness(0);
        for (int sample = 1; sample <= 200; sample++) {
            for (int index = 0; index < pace.length; index++) {
                applied[index] += sample <= 40 ? 1_000 : Integer.parseInt(pace[index]);
                spare.onAttestation(witnesses[index], applied[index]);
            }
            spare.poll(sample * SpareWitness.SAMPLE_NANOS, witnesses, sample * 1_000L);
        }

        assertThat(spare.awaited()).isEqualTo(expected);
        assertThat(spare.limit() == SpareWitness.NO_LIMIT).isEqualTo(expected == 0);
    }
}
