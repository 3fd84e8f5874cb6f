package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import meridian.client.OrderName;
import meridian.client.query.OwnOrder;
import org.junit.jupiter.api.Test;

class OrderLookUpsTest {
    @Test
    void aBurstOfAmendmentsSharesOneRead() {
        OrderLookUps lookUps = new OrderLookUps();
        List<CompletableFuture<List<OwnOrder>>> reads = new ArrayList<>();
        List<CompletableFuture<Optional<OwnOrder>>> answers = IntStream.range(0, 150)
                .mapToObj(number -> lookUps.find(OrderName.tag("stop-" + number), question -> {
                    reads.add(new CompletableFuture<>());
                    return reads.get(reads.size() - 1);
                }))
                .toList();

        assertThat(reads).hasSize(1);
        reads.get(0).complete(List.of());
        assertThat(answers).allMatch(CompletableFuture::isDone);
    }
}
