package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The test decides when each page comes, and when each page's cancels end. */
class SweepTest implements Sweep.Pages<Integer> {
    private final List<CompletableFuture<List<Integer>>> asked = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> cancels = new ArrayList<>();
    private final List<Integer> cancelled = new ArrayList<>();
    private final Sweep<Integer> sweep = new Sweep<>(this, orders -> {
        cancelled.addAll(orders);
        cancels.add(new CompletableFuture<>());
        return cancels.get(cancels.size() - 1);
    });
    private final CompletableFuture<Void> swept = sweep.takeRest();
    private boolean isWhole;

    @Test
    void aPageIsCancelledBeforeTheNextHasComeButForTheOrderThatFindsThat() {
        give(1, 2, 3);
        assertThat(cancelled).containsExactly(1, 2);

        isWhole = true;
        give(4);
        assertThat(cancelled).containsExactly(1, 2, 3, 4);

        cancels.get(1).complete(true);
        assertThat(swept).isNotDone();
        cancels.get(0).complete(true);
        assertThat(swept).isCompleted();
    }

    @Test
    void theListWaitsForTheCancelsAndEndsWhenTheySaySo() {
        for (int page = 0; page < Sweep.PAGES_AT_ONCE; page++) {
            give(2 * page, 2 * page + 1);
        }
        assertThat(asked).hasSize(Sweep.PAGES_AT_ONCE);

        cancels.get(0).complete(true);
        give(100, 101);
        cancels.get(1).complete(false);

        assertThat(asked).hasSize(Sweep.PAGES_AT_ONCE + 1);
        assertThat(swept).isCompleted();
    }

    @Test
    void aPageThatFailsLeavesTheEarlierOnesCancelled() {
        give(1, 2, 3);
        asked.get(1).completeExceptionally(Refusal.restarted());

        assertThat(cancelled).containsExactly(1, 2);
        assertThat(swept).isCompletedExceptionally();
    }

    private void give(Integer... page) {
        asked.get(asked.size() - 1).complete(List.of(page));
    }

    @Override
    public CompletableFuture<List<Integer>> next() {
        asked.add(new CompletableFuture<>());
        return asked.get(asked.size() - 1);
    }

    @Override
    public boolean isWhole() {
        return isWhole;
    }
}
