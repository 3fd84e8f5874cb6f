package meridian.sequencer;

import static meridian.sequencer.RejoinTest.oldest;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.stream.log.StreamLog;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One of three is dead, and the process of another is restarted. */
@Timeout(180)
@Tag("slow")
class SameBootTest {
    private Cluster cluster;
    private Path memory;
    private String dead;
    private String restarted;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        cluster = Cluster.of(directory, 3);
        memory = directory.resolve("memory");
        cluster.stayOnOneBoot(memory);
        List<String> followers = cluster.followers();
        dead = followers.get(0);
        restarted = followers.get(1);
        cluster.crash(dead);
        cluster.trade(100);
        cluster.awaitAllSealed();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void tradingResumesWithNoOperatorWhicheverRestarts() throws Exception {
        for (String member : cluster.names()) {
            cluster.crash(member);
            cluster.start(member);
            cluster.trade(100);
            cluster.awaitAllSealed();
        }
        cluster.stopAndCheckStreams();
    }

    @Test
    void afterARebootItWaitsForTheDeadOne() throws Exception {
        cluster.crash(restarted);
        FileUtils.deleteFully(memory);
        Files.createDirectories(memory);

        assertWaitsAndLosesNothing();
    }

    @Test
    void aDiskThatHasGoneBackUnderTheSameSealIsNotBelieved() throws Exception {
        Path home = cluster.directory(restarted);
        byte[] mark = Files.readAllBytes(home.resolve("raft-synced"));
        Path segment = oldest(home, "log_inprogress");
        byte[] entries = Files.readAllBytes(segment);
        cluster.trade(100);
        cluster.crash(restarted);
        Files.write(home.resolve("raft-synced"), mark);
        Files.write(oldest(home, "log_inprogress"), entries);
        FileUtils.deleteFully(StreamLog.directoryIn(home));

        assertWaitsAndLosesNothing();
    }

    @Test
    void aDiskWithAnotherSealIsNotBelieved() throws Exception {
        cluster.crash(restarted);
        Files.writeString(cluster.directory(restarted).resolve("seal"), "17\n");

        assertWaitsAndLosesNothing();
    }

    private void assertWaitsAndLosesNothing() throws IOException {
        cluster.start(restarted);
        cluster.await("it to wait", () -> cluster.whyNotReady(restarted).contains("waiting for sequencers"));
        assertThat(cluster.gauge(restarted, "sealed")).isZero();

        cluster.start(dead);
        cluster.trade(100);
        cluster.stopAndCheckStreams();
    }
}
