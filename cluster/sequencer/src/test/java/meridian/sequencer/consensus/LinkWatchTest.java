package meridian.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.sequencer.rejoin.StreamEnds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Member 1 of three, which surveys the others every 25 ms. */
class LinkWatchTest {
    private static final Membership THREE = Membership.of(List.of(1, 2, 3));
    private static final long MILLI = 1_000_000;
    private static final long SURVEY_MILLIS = 25;
    private static final long PROMPTLY = 1;
    private static final long SLOWLY = 400;

    private final Map<Integer, Peer> peers = new HashMap<>(Map.of(2, new Peer(), 3, new Peer()));
    private final LinkWatch watch =
            new LinkWatch(1, this::askedSince, () -> this.nowMillis, 0); // A thousand records a second.

    private long nowMillis;
    private boolean leads = true;

    private static final class Peer {
        final Set<Flag> flags = EnumSet.noneOf(Flag.class);
        long slowRate;
        long openQuestionMillis;
        long answeredQuestionMillis;
    }

    @Test
    void aLeaderBlamesItsLinkWhenNoFollowerAnswersPromptly() {
        assertThat(blamesWithin(1_000, SLOWLY, SLOWLY)).isTrue();

        watch.onHandover();

        assertThat(watch.ledSlowly(nowMillis * MILLI)).isTrue();
    }

    @Test
    void aLeaderThatWasMerelyCutOffDoesNotExcuseItsSuccessor() {
        blamesWithin(1_300, Long.MAX_VALUE, Long.MAX_VALUE);

        assertThat(watch.ledSlowly(nowMillis * MILLI)).isFalse();
    }

    @Test
    void aFullWindowOnAFastLinkIsNotSlow() {
        // 4 MiB for each of two followers, at a gigabit a second.
        assertThat(blamesWithin(60_000, 70, 70)).isFalse();
    }

    @Test
    void oneSlowFollowerIsNotTheLeadersFault() {
        assertThat(blamesWithin(10_000, PROMPTLY, SLOWLY)).isFalse();
    }

    @Test
    void aLeaderThatIsOftenDescheduledDoesNotBlameItsLink() {
        for (int pauses = 0; pauses < 20; pauses++) {
            nowMillis += 240;
            assertThat(blamesWithin(100, PROMPTLY, PROMPTLY)).isFalse();
        }
    }

    @Test
    void aLeaderThatIsShortOfProcessorTimeDoesNotBlameItsLink() {
        for (int turns = 0; turns < 50; turns++) {
            nowMillis += 150;
            assertThat(blamesWithin(SURVEY_MILLIS, PROMPTLY, PROMPTLY)).isFalse();
        }
    }

    @Test
    void aLeaderWithItsPredecessorsTroubleStaysUntilThatHasPassed() {
        peers.get(2).flags.add(Flag.LED_SLOWLY);
        assertThat(blamesWithin(2_000, SLOWLY, SLOWLY)).isFalse();
        peers.get(2).flags.clear();
        assertThat(blamesWithin(60_000, SLOWLY, SLOWLY)).isFalse();

        blamesWithin(11_000, PROMPTLY, PROMPTLY);

        assertThat(blamesWithin(1_000, SLOWLY, SLOWLY)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1500, false", "3000, true"})
    void butNotIfItGetsFarLessThrough(long predecessorsRate, boolean blames) {
        peers.get(2).flags.add(Flag.LED_SLOWLY);
        peers.get(2).slowRate = predecessorsRate;

        assertThat(blamesWithin(2_000, SLOWLY, SLOWLY)).isEqualTo(blames);
    }

    @Test
    void aFollowerIsWellLinkedOnlyIfItCouldDoWithoutTheLeader() {
        leads = false;
        peers.get(2).flags.add(Flag.LEADS);

        blamesWithin(2_000, PROMPTLY, SLOWLY);
        assertThat(isWellLinked()).isFalse();

        blamesWithin(2_000, SLOWLY, PROMPTLY);
        assertThat(isWellLinked()).isTrue();
    }

    @Test
    void aFollowerThatHasJustWokenIsNotWellLinked() {
        leads = false;
        blamesWithin(2_000, PROMPTLY, PROMPTLY);

        nowMillis += 500;
        assertThat(isWellLinked()).isFalse();
        blamesWithin(500, PROMPTLY, PROMPTLY);
        assertThat(isWellLinked()).isFalse();
    }

    private boolean isWellLinked() {
        return watch.isWellLinked(THREE, nowMillis * MILLI);
    }

    /** Surveys for that long, with these round trips to the two peers. */
    private boolean blamesWithin(long millis, long toSecondMillis, long toThirdMillis) {
        boolean blamed = false;
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
            nowMillis += SURVEY_MILLIS;
            survey(peers.get(2), toSecondMillis);
            survey(peers.get(3), toThirdMillis);
            watch.review(leads, THREE, nowMillis * MILLI);
            blamed |= watch.blamesOwnLink();
        }
        return blamed;
    }

    private void survey(Peer peer, long roundTripMillis) {
        if (nowMillis - peer.openQuestionMillis >= roundTripMillis) {
            peer.answeredQuestionMillis = peer.openQuestionMillis;
            peer.openQuestionMillis = nowMillis;
        }
    }

    private List<Report> askedSince(long nanos) {
        return peers.keySet().stream()
                .filter(id -> peers.get(id).answeredQuestionMillis * MILLI >= nanos)
                .map(id -> new Report(
                        id,
                        1,
                        Position.NONE,
                        THREE,
                        peers.get(id).flags,
                        0,
                        0,
                        0,
                        0,
                        null,
                        StreamEnds.UNKNOWN,
                        0,
                        peers.get(id).slowRate))
                .toList();
    }
}
