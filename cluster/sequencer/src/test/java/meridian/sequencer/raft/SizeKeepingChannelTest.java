package meridian.sequencer.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SizeKeepingChannelTest {
    @Test
    void itAlwaysAgreesWithTheFile(@TempDir Path directory) throws IOException {
        FileChannel file = FileChannel.open(directory.resolve("segment"), CREATE, WRITE);
        file.write(ByteBuffer.allocate(100));
        Random random = new Random(1);
        try (FileChannel kept = new SizeKeepingChannel(file)) {
            for (int step = 0; step < 2_000; step++) {
                ByteBuffer bytes = ByteBuffer.allocate(1 + random.nextInt(100));
                switch (random.nextInt(4)) {
                    case 0 -> kept.write(bytes);
                    case 1 -> kept.write(bytes, random.nextInt(1_000));
                    case 2 -> kept.position(random.nextInt(1_000));
                    default -> kept.truncate(random.nextInt(1_000));
                }
                assertThat(kept.size()).isEqualTo(file.size());
                assertThat(kept.position()).isEqualTo(file.position());
            }
        }
        assertThat(file.isOpen()).isFalse();
    }
}
