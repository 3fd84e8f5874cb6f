package meridian.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
    private ClusterConfig cluster;
    private Path file;

    @BeforeEach
    void writeAGoodFile(@TempDir Path directory) throws IOException {
        cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.GATEWAY, 1)
                .nodes(NodeRole.ORDERS, 1)
                .set(Setting.SEGMENT_MB, 8)
                .operatorCredential("00ff")
                .basePort(9000)
                .build();
        file = directory.resolve("cluster.toml");
        ClusterFile.write(cluster, file);
    }

    @Test
    void whatIsWrittenReadsBackTheSame() {
        assertThat(ClusterFile.read(file)).isEqualTo(cluster);
    }

    @Test
    void aFileAsWindowsSavesItReadsTheSame() throws IOException {
        Files.writeString(
                file, "\uFEFF# Z\u00fcrich\r\n" + Files.readString(file).replace("\n", " \r\n"));

        assertThat(ClusterFile.read(file)).isEqualTo(cluster);
    }

    @ParameterizedTest
    @CsvSource({"windows-1252", "UTF-16"})
    void anotherEncodingIsNamedAsTheCause(Charset encoding) throws IOException {
        Files.writeString(file, "# Z\u00fcrich\n" + Files.readString(file), encoding);

        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining(file + " is not in UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1 ", " a", "a\u00a0", "", "a:9000", "http://a", "a,b"})
    void aPastedHostIsRefusedWithItsPlace(String host) throws IOException {
        Files.writeString(file, Files.readString(file).replace("127.0.0.1", host));

        assertThatThrownBy(() -> ClusterFile.read(file))
                .hasMessageContaining("[[node]] number 1: 'host' cannot be \"" + host + "\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1.example.", "::1", "[::1]", "fe80::1%eth0", "::ffff:127.0.0.1"})
    void everyFormOfHostIsTaken(String host) throws IOException {
        Files.writeString(file, Files.readString(file).replace("127.0.0.1", host));

        assertThat(ClusterFile.read(file).nodes().get(0).host()).isEqualTo(host);
    }

    @Test
    void aBlankAfterADirectoryDoesNotStartTheNodeSomewhereElse() throws IOException {
        Files.writeString(file, Files.readString(file).replaceAll("(directory = \".*)\"", "$1 \""));

        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContainingAll("'directory'", "blank");
    }

    @Test
    void aTildeIsNotTakenForAFolderOfThatName() throws IOException {
        String text = Files.readString(file);

        Files.writeString(file, text.replaceFirst("directory = \".*\"", "directory = \"~/x\""));
        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContainingAll("'directory'", "\"./~/x\"");
        Files.writeString(file, text.replaceFirst("directory = \".*\"", "directory = \"./~/x\""));
        assertThat(ClusterFile.read(file).nodes().get(0).directory()).isEqualTo(file.resolveSibling("~/x"));
    }

    @Test
    void gatewayReplicasAloneWouldServeNobody() throws IOException {
        Files.writeString(file, Files.readString(file).replace("[\"orders\"]", "[\"relay\"]"));

        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining("no front end with the role orders");
    }

    @Test
    void adminAndClientPortsCanHaveAddressesOfTheirOwn() throws IOException {
        Files.writeString(file, Files.readString(file) + "admin_host = \"10.0.1.1\"\nclient_host = \"192.0.2.1\"\n");
        ClusterConfig apart = ClusterFile.read(file);

        assertThat(apart.node("orders-1").orElseThrow().addresses())
                .extracting(address -> address.getHostString() + ":" + address.getPort())
                .containsExactly("10.0.1.1:9016", "127.0.0.1:9017", "192.0.2.1:9018", "127.0.0.1:9019");
        ClusterFile.write(apart, file);
        assertThat(ClusterFile.read(file)).isEqualTo(apart);
    }

    @Test
    void eachServedRoleHasAPortAndClientsGoToTheFrontEnds() throws IOException {
        ClusterConfig compact = new ClusterLayout(file.getParent())
                .compactReplicas()
                .nodes("frontend", Set.of(NodeRole.FEEDS, NodeRole.ORDERS), 2)
                .basePort(9000)
                .build();
        ClusterFile.write(compact, file);

        assertThat(ClusterFile.read(file)).isEqualTo(compact);
        assertThat(compact.nodes().stream().flatMap(node -> node.addresses().stream()))
                .doesNotHaveDuplicates();
        assertThat(compact.node("matching-2")
                        .orElseThrow()
                        .serviceAddress(NodeRole.DROPCOPY)
                        .getPort())
                .isEqualTo(9011);
        assertThat(compact.serviceAddresses(NodeRole.MARKETDATA))
                .extracting(InetSocketAddress::getPort)
                .containsExactly(9030, 9035);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            segment_mb = 8   | segment_mb = 0    | 'segment_mb' cannot be 0; give a whole number from 1 to 1024
            segment_mb = 8   | segment_size = 8  | 'segment_size' is unknown; use one of
            port = 9004      | port = 9003       | number 2: 'port' overlaps the ports of sequencer-1
            port = 9004      | port = "9004"     | 'port' cannot be "9004"
            id = 4           | id = 1            | 'id' is also that of sequencer-1
            ["gateway"]      | ["gate"]          | 'roles' cannot hold "gate"; use sequencer, relay
            ["gateway"]      | ["risk", "feeds"] | 'roles' cannot hold both risk and feeds
            ["gateway"]      | ["risk"]          | has no replica with the role gateway, which orders-1 needs
            port = 9012      | client_host = "a" | 'client_host' is of no use to a gateway
            ["gateway"]      | "gateway"         | 'roles' is not a list of roles
            roles = ["gate   | # roles = ["gate  | number 4: 'roles' is missing
            ["sequencer"]    | ["orders","feeds"]| number 2: 'port' overlaps the ports of sequencer-1; keep them 5 apart
            port = 9004      | client_host = "a" | 'client_host' is of no use to a sequencer
            "00ff"           | "secret"          | 'operator_credential' is not hex
            name = "local"   | name = local      | line 1 is not valid TOML
            name = "local"   | name =\u00a0"local" | That line has a NO-BREAK SPACE
            name = "local"   | name = \u201clocal\u201d | That line has a LEFT DOUBLE QUOTATION MARK
            """)
    void aWrongFileIsRefusedWithTheKeyAndTheFix(String good, String bad, String message) throws IOException {
        Files.writeString(file, Files.readString(file).replace(good, bad));
        assertThatThrownBy(() -> ClusterFile.read(file))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(message);
    }
}
