package meridian.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import meridian.platform.config.ConfigException;
import org.junit.jupiter.api.Test;

class ProcessorsTest {
    @Test
    void aThreadTakesItsSeatAndOneThatItStartsIsSetFree() throws Exception {
        List<Integer> allowed = Processors.allowed();
        assumeTrue(allowed.size() > 1 && Files.isExecutable(Path.of("/usr/bin/taskset")));
        Processors processors = new Processors("replica=" + allowed.get(0) + "/clients=" + allowed.get(1));
        String anywhere = ownList();

        List<String> seen = onNewThread(() -> {
            processors.takeSeat("archive");
            String withoutSeat = ownList();
            processors.takeSeat("clients-2");
            return List.of(withoutSeat, ownList(), onNewThread(ProcessorsTest::ownList), onNewThread(() -> {
                processors.takeSeat("background");
                return ownList();
            }));
        });

        String seat = allowed.get(1).toString();
        assertThat(seen).containsExactly(anywhere, seat, seat, anywhere);
    }

    @Test
    void aMistakeIsRefusedWithAnExample() {
        assertThatThrownBy(() -> new Processors("core=2,clients=3"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("core=2/clients=3-6");
    }

    private static <T> T onNewThread(Callable<T> body) throws Exception {
        FutureTask<T> task = new FutureTask<>(body);
        new Thread(task).start();
        return task.get();
    }

    private static String ownList() throws Exception {
        return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .map(line -> line.split("\\s+")[1])
                .findFirst()
                .orElseThrow();
    }
}
