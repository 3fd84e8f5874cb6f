package meridian.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class LoadWarmUpTest {
    @Test
    void itTradesOnTheScratchVenue() throws IOException {
        assumeTrue(System.getProperty("os.name").equals("Linux"));

        Measurements measurements = LoadWarmUp.perform();

        assertThat(measurements.count("sent.cancel")).isPositive();
        assertThat(measurements.count("levels_crossed")).isPositive();
        assertThat(measurements.count("rejected.NoPriceQuorum")).isZero();
    }
}
