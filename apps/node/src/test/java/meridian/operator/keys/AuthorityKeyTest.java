package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.NodeKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A second copy of the keys may have been given the new authorities' certificates without their private keys. */
class AuthorityKeyTest {
    private ClusterConfig cluster;
    private Keys keys;
    private NodeConfig relay;
    private Path oldKey;

    @BeforeEach
    void addAnAuthority(@TempDir Path directory) throws IOException {
        cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys()
                .build();
        keys = cluster.keys().orElseThrow();
        relay = cluster.node("relay-1").orElseThrow();
        KeyMaker.makeMissing(cluster, List.of());
        oldKey = Files.copy(keys.nodeAuthority().privateKey(), directory.resolve("old.key"));
        KeyMaker.addAuthorities(cluster);
    }

    @Test
    void nothingIsSignedWithAnotherAuthoritysKey() throws IOException {
        Files.write(keys.nodeAuthority().privateKey(), Files.readAllBytes(oldKey));
        byte[] before = Files.readAllBytes(keys.node(relay.name()).certificate());

        assertThatThrownBy(() -> KeyMaker.makeMissing(cluster, List.of()))
                .hasMessageContaining(keys.nodeAuthority().privateKey() + " is not the key of the newest authority");
        assertThat(keys.node(relay.name()).certificate()).hasBinaryContent(before);
    }

    @Test
    void aNodeKeepsItsKeyIfTheNewOneOnlyNamesTheAuthority() throws Exception {
        List<String> events = new ArrayList<>();
        NodeKeys running = new NodeKeys(cluster, relay, (kind, detail) -> events.add(kind));
        signWithTheOldKeyInTheNewName();
        running.refresh();

        assertThat(events).containsExactly("keys_not_taken");
    }

    @Test
    void suchAKeyStopsTheRetirementAndIsMadeAgain() throws Exception {
        KeyMaker.makeMissing(cluster, List.of());
        signWithTheOldKeyInTheNewName();

        assertThatThrownBy(() -> KeyMaker.retireOldAuthorities(cluster)).hasMessageContaining("run 'meridian keys'");
        assertThat(KeyMaker.makeMissing(cluster, List.of())).isOne();
        KeyMaker.retireOldAuthorities(cluster);
    }

    private void signWithTheOldKeyInTheNewName() throws IOException, GeneralSecurityException {
        Authority newest = Authority.loadOrCreate(keys.nodeAuthority(), "unused", Instant.now());
        new Authority(newest.name(), newest.publicKey(), KeyFiles.privateKey(oldKey), newest.now())
                .issue(keys.node(relay.name()), relay.name(), relay.hosts().toArray(String[]::new));
    }
}
