package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import meridian.frontend.web.SharedListings.Listed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedListingsTest {
    private record Begun(String key, long sequence, CompletableFuture<Listed<String>> listed) {
        void end() {
            listed.complete(new Listed<>(List.of(key), sequence));
        }
    }

    private final SharedListings<Integer, String> listings = new SharedListings<>();
    private final BlockingQueue<Begun> begun = new LinkedBlockingQueue<>();

    @Test
    void allWhoComeDuringAListShareTheNextWhichIsAsNewAsAnyNeeds() throws Exception {
        var first = list(1, "a", 10);
        var later = List.of(list(1, "b", 11), list(1, "c", 13), list(1, "d", 12));
        assertThat(begun).hasSize(1);

        begun.take().end();
        begun.take().end();

        assertThat(first.get()).isEqualTo(new Listed<>(List.of("a"), 10));
        for (var each : later) {
            assertThat(each.get()).isEqualTo(new Listed<>(List.of("b"), 13));
        }
        assertThat(begun).isEmpty();
    }

    @Test
    void anotherAccountWaitsForNeither() {
        var unused = List.of(list(1, "a", 10), list(2, "b", 10));

        assertThat(begun).extracting(Begun::key).containsExactly("a", "b");
    }

    @Test
    void aKeyThatIsRevokedWhileItListsFailsAlone() throws Exception {
        var unused = list(1, "a", 10);
        var revoked = list(1, "b", 10);
        var sound = list(1, "c", 10);
        begun.take().end();

        begun.take().listed().completeExceptionally(Refusal.revokedKey());
        begun.take().end();

        assertThat(sound.get().orders()).containsExactly("c");
        assertThat(revoked.handle((listed, failure) -> Refusal.of(failure).retCode)
                        .get())
                .isEqualTo(Refusal.UNKNOWN_KEY);
    }

    private CompletableFuture<Listed<String>> list(int account, String key, long sequence) {
        return listings.list(account, sequence, least -> {
            Begun listing = new Begun(key, least, new CompletableFuture<>());
            begun.add(listing);
            return listing.listed();
        });
    }
}
