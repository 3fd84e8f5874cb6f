package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.Response;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class SharedSessionTest extends HistoryScene {
    /** Nobody can say whether the session is in use, which is as if each command had asked just before the other logged in. */
    @BeforeEach
    void openAVenueWithoutQueries() {
        create(new ClusterLayout(home.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .nodes(NodeRole.ORDERS, 1));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
    }

    @Test
    void commandsAtOnceTakeTurnsAtTheirSession() {
        expectASecondCommandToWait(cluster.passwords(), Duration.ofSeconds(2));
    }

    @Test
    void soDoThoseOfTwoMachines() throws IOException {
        expectASecondCommandToWait(
                new Passwords(Files.copy(cluster.passwords().file(), home.resolve("passwords"))),
                Duration.ofSeconds(2));
    }

    private void expectASecondCommandToWait(Passwords ofTheSecond, Duration forHowLong) {
        Venue second = new Venue(cluster.cluster(), ofTheSecond, Passwords.FIRST_OPERATOR, false);
        CompletableFuture<Long> secondOutcome = new CompletableFuture<>();
        cluster.venue().takingOver(false).request(first -> {
            CompletableFuture<Response.Done> outcome = first.setRetention(3_600);
            Venue.outcome(outcome);
            var unused = secondOutcome.completeAsync(
                    () -> second.request(operator -> operator.setRetention(7_200)), task -> new Thread(task).start());
            assertThat(secondOutcome
                            .copy()
                            .completeOnTimeout(0L, forHowLong.toMillis(), TimeUnit.MILLISECONDS)
                            .join())
                    .isZero();
            return outcome;
        });
        assertThat(secondOutcome).succeedsWithin(PATIENCE);
    }
}
