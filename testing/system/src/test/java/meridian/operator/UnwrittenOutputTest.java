package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class UnwrittenOutputTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aCommandWhoseOutputMeetsAFullDiskFails() throws IOException, InterruptedException {
        Process process = Jvm.process(
                        Distribution.current(),
                        List.of("-XX:TieredStopAtLevel=1"),
                        Main.class,
                        List.of("statement", "--help"))
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("could not all be written");
        assertThat(process.waitFor()).isOne();
    }
}
