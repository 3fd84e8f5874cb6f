package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Channel;
import meridian.protocol.links.ArchiveReplyEncoder;
import meridian.replica.archive.SimulatedArchives.Reading;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManyReadersTest {
    private static final int READERS = 2_000;

    /** An archive of release 0.3.0 names no limit, and hangs up beyond 32 questions. */
    @ParameterizedTest
    @CsvSource({"true, 1024", "false, 64"})
    void asManyQuestionsShareARoundTripAsBothArchivesTake(
            boolean namesItsLimit, int expected, @TempDir Path directory) {
        SimulatedArchives archives = new SimulatedArchives(new ClusterLayout(directory));
        archives.produce(Channel.RESPONSE, 1, READERS);
        List<Reading> readings = new ArrayList<>();
        List<Long> unanswered = new ArrayList<>();
        archives.onAnswer = frame -> {
            if (!namesItsLimit) {
                new ArchiveReplyEncoder()
                        .wrap(new UnsafeBuffer(frame), ArchiveAnswer.HEADER_BYTES - ArchiveReplyEncoder.BLOCK_LENGTH)
                        .maxQuestions(0);
            }
            return frame;
        };
        archives.cut();
        archives.onQuestion = frame -> {
            unanswered.add(unanswered.size()
                    + 1
                    - readings.stream().filter(reading -> reading.ended).count());
            return frame;
        };

        for (int number = 1; number <= READERS; number++) {
            readings.add(new Reading(number));
            archives.client.read(Channel.RESPONSE, 1, number, 1, archives.head, READERS + 1, readings.get(number - 1));
        }
        archives.runMillis(10_000);

        assertThat(unanswered.stream().max(Long::compare)).contains((long) expected);
        for (int number = 1; number <= READERS; number++) {
            assertThat(readings.get(number - 1).next).isEqualTo(number + 1);
            assertThat(readings.get(number - 1).wrong).isEmpty();
        }
    }
}
