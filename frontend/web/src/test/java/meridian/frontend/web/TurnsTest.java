package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TurnsTest {
    @Test
    void nobodyWaitsForAnothersBacklog() {
        Turns<String> turns = new Turns<>(2);
        Queue<Runnable> thread = new ArrayDeque<>();
        List<String> served = new ArrayList<>();
        for (String owner : List.of("maker", "maker", "maker", "maker", "maker", "other")) {
            turns.of(owner, thread::add).execute(() -> served.add(owner));
        }

        while (!thread.isEmpty()) {
            thread.remove().run();
        }

        assertThat(served).containsExactly("maker", "maker", "other", "maker", "maker", "maker");
    }
}
