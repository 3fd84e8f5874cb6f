package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class OrderLineTest {
    private final OrderLine line = new OrderLine(Runnable::run);
    private final List<String> steps = new ArrayList<>();

    @Test
    void anAmendmentLooksItsOrderUpOnlyOnceThatHasBeenSent() {
        CompletableFuture<Void> slowLookUp = new CompletableFuture<>();
        add("amend A", slowLookUp);
        add("create B", CompletableFuture.completedFuture(null));
        add("amend B", CompletableFuture.completedFuture(null));

        slowLookUp.complete(null);

        assertThat(steps).containsSubsequence("send amend A", "send create B", "prepare amend B", "send amend B");
    }

    @Test
    void lookUpsDoNotWaitForEachOtherAndARefusalHoldsNothingUp() {
        CompletableFuture<Void> slowLookUp = new CompletableFuture<>();
        add("amend A", slowLookUp);
        add("amend B", CompletableFuture.completedFuture(null));
        assertThat(steps).containsExactly("prepare amend A", "prepare amend B");

        slowLookUp.completeExceptionally(Refusal.notCarriedOut());

        assertThat(steps).endsWith("prepare amend B", "send amend B");
    }

    private void add(String request, CompletableFuture<Void> prepared) {
        line.carryOut(
                request.startsWith("create"),
                () -> {
                    steps.add("prepare " + request);
                    return prepared;
                },
                nothing -> CompletableFuture.completedFuture(steps.add("send " + request)));
    }
}
