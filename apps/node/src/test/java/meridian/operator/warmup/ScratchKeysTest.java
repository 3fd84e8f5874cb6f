package meridian.operator.warmup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import meridian.operator.Roles;
import meridian.operator.cluster.Await;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a cluster with keys, a warm-up speaks only TLS, and still does its work. */
class ScratchKeysTest {
    @BeforeEach
    void needsLinux() {
        assumeTrue(ScratchGroup.hasRoom());
    }

    @Test
    void aReplicasWarmUp() throws Exception {
        Set<NodeRole> roles = Set.of(NodeRole.GATEWAY);
        try (ScratchCluster cluster = new ScratchCluster(roles, Roles.factories(roles), true)) {
            await("the scratch venue", cluster::isReady);
            assertSpeaksTls(cluster.serviceAddress());

            cluster.startTrading();
            await("its market", () -> cluster.requestsApplied() > ScratchMarket.MOST_OPENING_REQUESTS);
            ScratchClients clients = cluster.startClients();
            await("a response", () -> clients.received() > 0);
        }
    }

    @Test
    void aSequencersWarmUp(@TempDir Path owner) throws Exception {
        try (ScratchGroup group = new ScratchGroup(owner, true, Duration.ofMillis(5))) {
            await("more than the ticks of a minute", () -> group.sequence() > 2_000);
            for (NodeConfig member : group.cluster().nodes(NodeRole.SEQUENCER)) {
                for (InetSocketAddress port : member.addresses()) {
                    assertSpeaksTls(port);
                }
            }
        }
    }

    /** Only a port that has shown a certificate can be refused for it. */
    private static void assertSpeaksTls(InetSocketAddress port) throws Exception {
        try (SSLSocket socket = (SSLSocket)
                SSLContext.getDefault().getSocketFactory().createSocket(port.getAddress(), port.getPort())) {
            socket.setSoTimeout(20_000);
            assertThatThrownBy(socket::startHandshake).hasCauseInstanceOf(CertificateException.class);
        }
    }

    private static void await(String what, BooleanSupplier condition) {
        Await.until(what, Duration.ofSeconds(60), () -> Await.unless(condition.getAsBoolean(), "not yet"));
    }
}
