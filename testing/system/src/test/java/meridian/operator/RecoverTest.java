package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import meridian.operator.cluster.Await;
import meridian.operator.office.Clerk;
import meridian.operator.office.Errand;
import meridian.operator.office.Members;
import meridian.operator.office.NewAccount;
import meridian.operator.venue.MasterKeyFile;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two disks of three are lost, and the third was away for the last deposit, which only the relay still has. */
@Timeout(600)
class RecoverTest extends BackupScene {
    @Test
    void thePlanIsShownAndThenCarriedOutAndNothingIsLost() throws IOException {
        create(new ClusterLayout(home.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1));
        form();
        assertThat(succeed("recover")).contains("no history has to be chosen");
        cluster.process("sequencer-3").stop();
        deposit(10);
        long confirmed = status("relay-1").sequence();
        List<String> lost = List.of("sequencer-1", "sequencer-2");
        lost.forEach(name -> cluster.process(name).kill());
        for (String name : lost) {
            cluster.wipe(name);
        }
        List<String> all = List.of("sequencer-1", "sequencer-2", "sequencer-3");
        all.forEach(cluster::start);
        lost.forEach(name -> Await.until(name, PATIENCE, () -> {
            String why = status(name).whyNotReady().orElse("it is ready");
            return Await.unless(why.contains("waiting for an operator"), why);
        }));

        String plan = succeed("recover");

        assertThat(plan).contains("from relay-1", "Silent       Nobody", "Lost         Nothing", "Give sequencer-3");
        assertThat(Long.parseLong(found("Last record  (\\d+)", plan))).isGreaterThanOrEqualTo(confirmed);
        assertThat(Shell.on(cluster.directory(), "recover --confirm 0 --reason drill")
                        .output())
                .contains("nothing was done");
        assertThat(cluster.cluster().leader()).isEmpty();

        succeed("recover --reason drill --confirm " + found("--confirm (\\w+)", plan));

        cluster.awaitReady(PATIENCE);
        assertThat(cluster.directory().resolve("relay-1/abandoned")).doesNotExist();
        assertThat(status("sequencer-1").sequence()).isGreaterThan(confirmed);
        assertThatNoAccountNumberIsGivenUntilTheHighestIsKnown();
    }

    /** The venue cannot know that this recovery has lost no sign-up. */
    private void assertThatNoAccountNumberIsGivenUntilTheHighestIsKnown() {
        MasterKeyFile master = MasterKeyFile.beside(cluster.clusterFile());
        if (!master.exists()) {
            succeed("api-key init");
        }
        Members.Terms terms = new Members.Terms(true, 1, 1);
        NewAccount account = new NewAccount(0, 0, 1, 0);
        int operator = Passwords.FIRST_OPERATOR;
        try (Clerk clerk =
                new Clerk(cluster.cluster(), operator, cluster.passwords().of(operator), new AtomicLong())) {
            Members first = new Members(master.read(), 7);
            assertThatThrownBy(() -> first.openAccount(new Errand(clerk), "bob", account, terms))
                    .hasMessageContaining("lost records");

            first.goOnAbove(new Errand(clerk), 500);

            Members atAnotherServer = new Members(master.read(), 7);
            assertThat(atAnotherServer
                            .openAccount(new Errand(clerk), "bob", account, terms)
                            .accountId())
                    .isEqualTo(502);
        }
    }
}
