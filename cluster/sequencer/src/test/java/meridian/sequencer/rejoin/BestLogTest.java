package meridian.sequencer.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.rejoin.Report.Flag;
import org.junit.jupiter.api.Test;

/** Sequencer 1 has the best log, which ends at record 100. Sequencer 2 is empty, and node 9 is a relay. */
class BestLogTest {
    private static final Report SURVIVOR = survivor(new StreamEnds(100, 0, 0));

    @Test
    void aRelayThatIsAheadOnlyOfTheEmptyMemberIsNoObjection() {
        assertThat(objection(0, SURVIVOR, emptyBehind(100))).isEmpty();
    }

    @Test
    void aRelayCountsAlthoughTheSurvivorDoesNotReachIt() {
        assertThat(objection(0, SURVIVOR, emptyBehind(137)).orElseThrow())
                .contains("node-9 holds records up to 137", "ends at record 100", "put-back node-1");
        assertThat(objection(136, SURVIVOR, emptyBehind(137))).isPresent();
        assertThat(objection(137, SURVIVOR, emptyBehind(137))).isEmpty();
    }

    @Test
    void soDoesOneWhoseRecordsTookTheNumbersOfEntriesThatWereNeverCommitted() {
        Report survivor = survivor(new StreamEnds(100, 9, 95), Flag.RELAY_AHEAD);
        assertThat(objection(0, survivor, emptyBehind(95)).orElseThrow()).contains("up to 95");
    }

    @Test
    void aSurvivorThatGivesNoNumbersIsBelieved() {
        assertThat(objection(0, survivor(StreamEnds.UNKNOWN), emptyBehind(100))).isEmpty();
        assertThat(objection(0, survivor(StreamEnds.UNKNOWN, Flag.RELAY_AHEAD), emptyBehind(137))
                        .orElseThrow())
                .contains("node-9 holds records up to 137");
    }

    @Test
    void nothingIsGivenUpBeforeTheSurvivorHasAskedTheRelays() {
        assertThat(objection(0, survivor(StreamEnds.UNKNOWN, Flag.RELAYS_UNCHECKED), emptyBehind(137))
                        .orElseThrow())
                .contains("node-1 has the best log, and has not said");
    }

    @Test
    void norOnWhatItSaidBeforeTheRelayWasStarted() {
        BestLog best = new BestLog(List.of(SURVIVOR, emptyBehind(137)), List.of(emptyBehind(137)));
        assertThat(best.objection(0, id -> "node-" + id).orElseThrow()).contains("up to 137");
    }

    @Test
    void historyCannotEndWithTheLogOfASequencerThatWasRemoved() {
        Report removed = report(4, new Position(3, 41), new StreamEnds(101, 0, 0));

        assertThat(objection(0, SURVIVOR, removed).orElseThrow()).contains("node-4 has the best log, but is no voter");
    }

    private static Optional<String> objection(long giveUpTo, Report... reports) {
        return new BestLog(List.of(reports), List.of(reports)).objection(giveUpTo, id -> "node-" + id);
    }

    private static Report survivor(StreamEnds ends, Flag... flags) {
        return report(1, new Position(3, 40), ends, flags);
    }

    private static Report emptyBehind(long relaySequence) {
        return report(2, Position.NONE, new StreamEnds(0, 9, relaySequence), Flag.RELAY_AHEAD);
    }

    private static Report report(int id, Position last, StreamEnds ends, Flag... flags) {
        Membership members = Membership.of(List.of(1, 2, 3));
        return Report.decode(
                        new Report(id, last.term(), last, members, Set.of(flags), 0, 0, 0, 0, Lives.UNKNOWN, ends, 0, 0)
                                .encode())
                .orElseThrow();
    }
}
