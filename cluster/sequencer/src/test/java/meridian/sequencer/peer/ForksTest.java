package meridian.sequencer.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.GreetedEncoder;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two peers have greeted with rival promotions. A link outlasts its greeting, so the loser's may be heard no more. */
class ForksTest {
    private static final Timelines OLD = Timelines.NONE.then(1, 1, 0);
    private static final HistoryEnd WINNER = new HistoryEnd(OLD.then(-2, 101, 0), 100);
    private static final HistoryEnd LOSER = new HistoryEnd(OLD.then(-3, 101, 0), 100);

    private HistoryEnd own = new HistoryEnd(OLD, 100);

    @Test
    void theDoubtEndsOnceThisMemberHasTakenOneOfThem(@TempDir Path directory) {
        try (LiveNode node = LiveNode.embedded(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), "sequencer-1")) {
            Roll roll = new Roll(node, Lives.NO_LIFE);
            roll.historyIs(() -> own);
            Forks forks = new Forks(roll, List.of(greetedBy(2, WINNER, roll), greetedBy(3, LOSER, roll)), List.of());
            assertThat(forks.offerItSeveral()).isTrue();

            own = WINNER;

            assertThat(forks.offerItSeveral()).isFalse();
            assertThat(forks.doubt()).isEmpty();
        }
    }

    @Test
    void anArbiterIsSupersededByAPromotionThatMostOfOneSiteHaveTaken(@TempDir Path directory) {
        try (LiveNode node = LiveNode.embedded(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), "sequencer-1")) {
            Roll roll = new Roll(node, Lives.NO_LIFE);
            roll.historyIs(() -> own);
            List<Peer> east = List.of(greetedBy(2, own, roll), greetedBy(3, own, roll), greetedBy(4, own, roll));
            List<Peer> oneOfWest =
                    List.of(greetedBy(5, WINNER, roll), greetedBy(6, own, roll), greetedBy(7, own, roll));
            List<Peer> twoOfWest =
                    List.of(greetedBy(5, WINNER, roll), greetedBy(6, WINNER, roll), greetedBy(7, own, roll));

            assertThat(new Forks(roll, List.of(), List.of(east, oneOfWest)).successor())
                    .isEmpty();
            assertThat(new Forks(roll, List.of(), List.of(east, twoOfWest)).successor())
                    .contains(WINNER.timelines());
        }
    }

    @Test
    void ofTwoSitesThatWereEachPromotedTheEarlierGivesWay(@TempDir Path directory) {
        HistoryEnd earlier = new HistoryEnd(OLD.then(-2, 101, 50), 900);
        HistoryEnd later = new HistoryEnd(OLD.then(-3, 101, 60), 200);
        try (LiveNode node = LiveNode.embedded(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), "sequencer-1")) {
            Roll roll = new Roll(node, Lives.NO_LIFE);
            roll.historyIs(() -> own);

            own = earlier;
            assertThat(new Forks(roll, List.of(), List.of(List.of(greetedBy(4, later, roll)))).successor())
                    .contains(later.timelines());
            own = later;
            assertThat(new Forks(roll, List.of(), List.of(List.of(greetedBy(4, earlier, roll)))).successor())
                    .isEmpty();
        }
    }

    private static Peer greetedBy(int id, HistoryEnd history, Roll roll) {
        Lives lives = Lives.UNKNOWN.with(id, 1);
        ByteBuffer body =
                ByteBuffer.allocate(lives.encodedBytes() + history.timelines().encodedBytes());
        history.timelines().encode(lives.encode(body));
        byte[] frame = PeerFrame.of(
                        new GreetedEncoder(), greeted -> greeted.lastSequence(history.sequence()), body.array())
                .bytes();
        Peer peer = new Peer(id, null, null, roll, 0);
        peer.onFrame(null, new UnsafeBuffer(frame), 0, frame.length);
        return peer;
    }
}
