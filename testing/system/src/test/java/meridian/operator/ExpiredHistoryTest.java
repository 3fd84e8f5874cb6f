package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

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
        expireAllRecords();
        cluster.start(HISTORY);
        awaitComplaint("the stream now starts at");

        cluster.wipe(HISTORY);
        cluster.start(HISTORY);
        awaitHistory();
        assertThat(succeed("statement fees"))
                .containsPattern("Opening +USD +0.36")
                .contains("the history begins at");
        assertThat(succeed("reconcile")).contains("no difference");
        assertThat(succeed("mend-history")).containsPattern("transfers +0 +0").contains("are right");
    }
}
