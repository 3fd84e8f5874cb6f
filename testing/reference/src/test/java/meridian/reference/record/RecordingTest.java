package meridian.reference.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
    @TempDir
    Path directory;

    @Test
    void everyEventComesBackAsItWasRecorded() throws IOException {
        Path file = directory.resolve("events");
        Random random = new Random(1);
        List<UnsafeBuffer> messages = new ArrayList<>();
        try (Recorder recorder = new Recorder(file)) {
            for (int index = 0; index < 40_000; index++) {
                byte[] bytes = new byte[random.nextInt(1025)];
                random.nextBytes(bytes);
                messages.add(new UnsafeBuffer(bytes));
                recorder.responseReceived(index, messages.get(index), 0, bytes.length, -7L * index);
            }
        }

        List<Integer> parties = new ArrayList<>();
        Recording.replay(file, event -> {
            assertThat(event.kind()).isEqualTo(EventKind.RESPONSE_RECEIVED);
            assertThat(event.timeNanos()).isEqualTo(-7L * parties.size());
            assertThat(event.message()).isEqualByComparingTo(messages.get(parties.size()));
            parties.add(event.party());
        });
        assertThat(parties).hasSameSizeAs(messages).isSorted();
    }

    @Test
    void anEventComesBackWhicheverOfItsBytesDifferFromTheLast() throws IOException {
        Path file = directory.resolve("events");
        byte[] bytes = new byte[21];
        List<UnsafeBuffer> messages = new ArrayList<>();
        try (Recorder recorder = new Recorder(file)) {
            for (int first = 0; first < bytes.length; first++) {
                for (int last = first; last < bytes.length; last++) {
                    bytes[first] ^= (byte) 0x01;
                    bytes[last] ^= (byte) 0x80;
                    messages.add(new UnsafeBuffer(bytes.clone()));
                    recorder.feedReceived(1, new UnsafeBuffer(bytes), 0, bytes.length);
                }
            }
        }

        Iterator<UnsafeBuffer> expected = messages.iterator();
        Recording.replay(file, event -> assertThat(event.message()).isEqualByComparingTo(expected.next()));
        assertThat(expected).isExhausted();
    }

    @Test
    void aRecordingThatWasCutShortIsRefused() throws IOException {
        Path file = directory.resolve("events");
        try (Recorder recorder = new Recorder(file)) {
            recorder.loginAccepted(2, 1, 1, 1000);
        }
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));

        assertThatThrownBy(() -> Recording.replay(file, event -> {})).hasMessageContaining("middle of an event");
    }
}
