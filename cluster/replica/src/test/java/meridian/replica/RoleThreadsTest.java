package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only witness has two roles, on real threads. Each checks all that it is given, and halts the node if anything is amiss. */
@Tag("slow")
class RoleThreadsTest {
    /** Their responses fill a ring more than twice. */
    private static final long MANY_RECORDS = 300_000;

    private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Checking gateway = new Checking(true);
    private final Checking dropCopy = new Checking(false);
    private final Deaf risk = new Deaf();
    private LiveNode relay;
    private LiveNode replica;
    private RejectingVenue venue;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.DROPCOPY, NodeRole.RISK), 1)
                .set(Setting.RECENT_OUTPUT_MB, 8)
                .build();
        relay = LiveNode.embedded(cluster, "relay-1");
        replica = LiveNode.embedded(cluster, "matching-1");
        venue = new RejectingVenue(relay, replica.config().id());
        Replica.start(replica, Map.of(NodeRole.GATEWAY, gateway, NodeRole.DROPCOPY, dropCopy, NodeRole.RISK, risk));
        await(this::isReady);
    }

    @AfterEach
    void stop() {
        risk.stall.complete(null);
        dropCopy.stall.complete(null);
        replica.close();
        relay.close();
    }

    @Test
    void everyAnswerComesAtItsPlaceInTheOutputEvenWhileRecordsWait() {
        long until = venue.attested() + MANY_RECORDS;

        await(() -> gateway.certified > until && dropCopy.certified > until);
        await(() -> gateway.answersUnderLoad.get() > 1_000 && dropCopy.answersUnderLoad.get() > 1_000);
    }

    @Test
    void aStalledRoleHoldsUpNeitherTheWitnessNorAnotherRoleAndIsOpenedAfresh() {
        int openings = dropCopy.openings.get();
        dropCopy.stall = new CompletableFuture<>();
        long until = venue.attested() + MANY_RECORDS;

        await(() -> gateway.certified > until && !isReady());
        assertThat(dropCopy.certified).isLessThan(until);

        dropCopy.stall.complete(null);
        await(() -> dropCopy.certified > until && isReady());
        assertThat(dropCopy.openings.get()).isGreaterThan(openings);
    }

    /** Risk has no output to fall behind on. */
    @Test
    void aStalledRoleWithNoOutputIsNotReady() {
        risk.stall = new CompletableFuture<>();
        await(() -> replica.admin().reasonsNotReady().contains("the thread of its risk role is stuck"));

        risk.stall.complete(null);
        await(this::isReady);
    }

    @Test
    void aWitnessGoesOnAttestingWhileNoneOfItsOutputIsCertified() {
        venue.passAttestations(false);
        long attested = venue.attested();

        await(() -> venue.attested() > attested + 2 * MANY_RECORDS);
        assertThat(gateway.certified).isLessThan(attested + MANY_RECORDS);

        venue.passAttestations(true);
        await(() -> gateway.certified > attested + 2 * MANY_RECORDS && isReady());
    }

    /** This venue has no sequencer, so after two seconds the replica rightly says that its announcements do not come back. */
    private boolean isReady() {
        return replica.admin().status().get("state").equals("live")
                && replica.admin().reasonsNotReady().stream()
                        .allMatch(reason -> reason.matches("catching up: its own records take \\d+ ms to come back"));
    }

    private void await(BooleanSupplier reached) {
        for (long startNanos = System.nanoTime(); !reached.getAsBoolean(); LockSupport.parkNanos(1_000_000)) {
            assertThat(replica.haltReason().getNow(null)).isNull();
            assertThat(System.nanoTime() - startNanos)
                    .as(() -> replica.admin().status().toString())
                    .isLessThan(PATIENCE_NANOS);
        }
    }

    private static final class Deaf implements RoleFactory, Role {
        volatile CompletableFuture<Void> stall = CompletableFuture.completedFuture(null);

        @Override
        public Set<Channel> channels() {
            return Set.of();
        }

        @Override
        public Role open(ReplicaContext replica) {
            return this;
        }

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {}

        @Override
        public int poll(long nowNanos) {
            stall.join();
            return 0;
        }

        @Override
        public void close() {}
    }

    private static final class Checking implements RoleFactory {
        final AtomicInteger openings = new AtomicInteger();
        final AtomicLong answersUnderLoad = new AtomicLong();
        final boolean onOrderPath;
        volatile CompletableFuture<Void> stall = CompletableFuture.completedFuture(null);
        volatile long certified;

        Checking(boolean onOrderPath) {
            this.onOrderPath = onOrderPath;
        }

        @Override
        public Set<Channel> channels() {
            return Set.of(Channel.RESPONSE);
        }

        @Override
        public boolean onOrderPath() {
            return onOrderPath;
        }

        @Override
        public Role open(ReplicaContext replica) {
            openings.incrementAndGet();
            return new Role() {
                private long lastRecord = Math.max(1, replica.certified());
                private long asked;
                private long answered;
                private boolean closed;

                @Override
                public void onOutput(
                        Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
                    assertThat(number).isEqualTo(lastRecord++);
                    assertThat(Envelope.sequence(message, offset)).isEqualTo(lastRecord);
                }

                @Override
                public int poll(long nowNanos) {
                    assertThat(Math.max(1, replica.certified())).isEqualTo(lastRecord);
                    certified = replica.certified();
                    long question = asked++;
                    replica.ask(core -> core.sequence(), sequence -> {
                        assertThat(closed).isFalse();
                        assertThat(question).isEqualTo(answered++);
                        assertThat(sequence).isEqualTo(lastRecord).isEqualTo(replica.certified());
                        answersUnderLoad.addAndGet(RejectingVenue.endsABlock(sequence) ? 0 : 1);
                    });
                    stall.join();
                    return 0;
                }

                @Override
                public void close() {
                    closed = true;
                }
            };
        }
    }
}
