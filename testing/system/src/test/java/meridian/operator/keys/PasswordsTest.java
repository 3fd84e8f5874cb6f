package meridian.operator.keys;

import static meridian.operator.venue.ExampleVenue.ALICE;
import static meridian.operator.venue.ExampleVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.Response;
import meridian.client.SessionException;
import meridian.client.query.QueryClient;
import meridian.core.Core;
import meridian.operator.cluster.Cluster;
import meridian.operator.history.Past;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.NewPassword;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.protocol.Credential;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PasswordsTest {
    private static final int OPERATOR = Passwords.FIRST_OPERATOR;

    private static KeyedVenue venue;

    @BeforeAll
    static void open(@TempDir Path directory) throws IOException {
        venue = new KeyedVenue(directory);
    }

    @AfterAll
    static void close() {
        venue.close();
    }

    @Test
    void noOtherUserCanReadANodesFiles() throws IOException {
        for (LiveNode node : venue.nodes()) {
            assertThat(mode(node.config().directory())).isEqualTo("rwx------");
        }
    }

    @Test
    void theFirstOperatorsHashIsSlowAndItsFilePrivate(@TempDir Path directory) throws IOException {
        var layout = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.MATCHING, 1);
        try (LocalCluster cluster = LocalCluster.create(layout, node -> Launch.supervised())) {
            assertThat(Credential.isSlow(
                            HexFormat.of().parseHex(cluster.config().operatorCredential())))
                    .isTrue();
            assertThat(mode(cluster.clusterFile())).isEqualTo("rw-------");
        }
    }

    @Test
    void aDumpOfTheStateShowsNoPartOfACredential() {
        List<String> lines = new ArrayList<>();
        try (Past past = new Past(new Cluster(venue.config))) {
            Core core = past.coreAt(past.head(), (channel, key, number, message, offset, length) -> {});
            core.dump(lines::add);
            for (ByteOrder order : List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)) {
                ByteBuffer credential =
                        ByteBuffer.wrap(core.session(OPERATOR).credential()).order(order);
                while (credential.hasRemaining()) {
                    assertThat(String.join("\n", lines)).doesNotContain(Long.toString(credential.getLong()));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {OPERATOR, ALICE})
    void aChangeWhoseAnswerIsLostIsFoundOutAndKept(int sessionId) {
        String password = Credential.newPassword();

        new NewPassword(venue.as(OPERATOR), sessionId, password)
                .request(operator -> operator.changeCredential(sessionId, Credential.slowOf(password))
                        .thenCompose(done -> lostAnswer()));

        assertThat(venue.passwords.of(sessionId)).isEqualTo(password);
        assertThat(venue.as(sessionId).query(QueryClient::reference).instruments())
                .isNotEmpty();
    }

    @Test
    void aChangeThatMayStillHappenSaysWhereItsPasswordIs() {
        String old = venue.passwords.of(BOB);

        assertThatThrownBy(() -> new NewPassword(venue.as(OPERATOR), BOB, "not.yet").request(operator -> lostAnswer()))
                .hasMessageContainingAll(
                        "may have been carried out", venue.passwords.file().toString());

        assertThat(venue.passwords.of(BOB)).isEqualTo(old);
        assertThat(venue.passwords.file()).content().endsWith("# requested: " + BOB + "=not.yet\n");
    }

    /** Operators are told to add and change lines by hand, and not every editor ends the last one. */
    @Test
    void aNoteDoesNotRunIntoTheLineBeforeIt(@TempDir Path directory) throws IOException {
        Passwords passwords = new Passwords(Files.writeString(directory.resolve("passwords"), "1=the.only.copy"));

        passwords.notePending(BOB, "not.yet");

        assertThat(passwords.of(OPERATOR)).isEqualTo("the.only.copy");
    }

    private static CompletableFuture<Response.Done> lostAnswer() {
        return CompletableFuture.failedFuture(new SessionException("the session ID or the password is wrong"));
    }

    private static String mode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
