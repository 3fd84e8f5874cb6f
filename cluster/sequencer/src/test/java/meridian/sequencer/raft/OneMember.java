package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;

/** A real member on real files, for which the test's thread is the consensus thread. It dials nobody. */
record OneMember(Network network, Peers peers, RaftMember member) {
    static final Base NOTHING = new Base(Position.NONE, Membership.UNKNOWN);

    record Base(Position position, Membership membership) implements RaftMember.Base {}

    /** Its log is not yet open. The caller closes the node, and then the network. */
    static OneMember on(Node node, RejoinGuard guard, Base base) throws IOException {
        Network network = node.newNetwork();
        long life = guard.memory().recalled().map(BootMemory.Promises::life).orElse(Lives.NO_LIFE);
        Peers peers = new Peers(node, network, life);
        RaftMember member = new RaftMember(
                node, peers, guard, FileStorage.withOwnThread(node), () -> base, Optional.empty(), () -> {});
        node.onStop(member);
        return new OneMember(network, peers, member);
    }

    void open() {
        member.start();
        runUntil(() -> member.server() != null);
    }

    void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            network.poll(1_000_000);
            peers.runTasks();
            member.commit();
            member.replicate(System.nanoTime());
        }
    }
}
