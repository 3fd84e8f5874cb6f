package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import meridian.client.OperatorClient;
import meridian.operator.cluster.Await;
import meridian.operator.venue.Venue;
import meridian.platform.Setting;
import org.junit.jupiter.api.Test;

class ExpiredHistoryTest extends HistoryScene {
    @Test
    void theRoleNeverSkipsExpiredRecordsAndANewDatabaseOpensWithBalances() {
        create(layout().set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 1_000)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 5_000));
        form();
        succeed("order buy 0.01 BTC-USD");
        awaitHistory();
        cluster.process(HISTORY).kill();
        long beyond = cluster.venue().presentSequence() + 1;

        AtomicLong references = new AtomicLong();
        try (OperatorClient operator = cluster.venue().operator()) {
            Await.until("records to expire", PATIENCE, () -> {
                Stream.generate(() -> operator.deposit(11, 1, 1, references.incrementAndGet()))
                        .limit(200)
                        .toList()
                        .forEach(Venue::outcome);
                return Await.unless(status("relay-1").number("stream_oldest") > beyond, "they are still kept");
            });
        }
        cluster.venue().request(operator -> operator.setRetention(3_600));
        cluster.start(HISTORY);
        awaitComplaint("the stream now starts at");

        cluster.wipe(HISTORY);
        cluster.start(HISTORY);
        awaitHistory();
        assertThat(succeed("statement fees"))
                .containsPattern("Opening +USD +0.36")
                .contains("the history begins at");
        assertThat(succeed("reconcile")).contains("no difference");
    }
}
