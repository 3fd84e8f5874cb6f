package meridian.sequencer.rejoin;

import static java.util.Collections.frequency;
import static meridian.sequencer.rejoin.Report.Flag.LEADS;
import static meridian.sequencer.rejoin.Report.Flag.LOST_DATA;
import static meridian.sequencer.rejoin.Report.Flag.SURVEYED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.sequencer.peer.Lives;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The guard is always member 1's. */
class RejoinGuardTest {
    private static final Membership THREE = Membership.of(List.of(1, 2, 3));
    private static final Membership FIVE = Membership.of(List.of(1, 2, 3, 4, 5));

    private final RejoinGuard guard = new RejoinGuard(false);
    private Membership membership = THREE;
    private Lives lives = Lives.UNKNOWN.with(1, 11).with(2, 21).with(3, 31);

    @Test
    void ofThreeTheLeaderAloneCannotVouch() {
        guard.consider(report(1, 4, 10), List.of(report(2, 4, 90, SURVEYED, LEADS)));

        assertThat(guard.isSurveyed()).isFalse();
        assertThat(guard.whyNotTrusted().orElseThrow()).contains("[3]");
    }

    @Test
    void aDoubtThatWasSettledIsNotGivenAsTheReasonForTheNext() {
        Report own = report(1, 4, 90);
        List<Report> peers = List.of(report(2, 4, 90, SURVEYED, LEADS), report(3, 4, 90, SURVEYED));
        lives = lives.with(1, 10);
        guard.consider(own, List.of(report(2, 4, 90, SURVEYED, LEADS)));
        assertThat(guard.whyNotTrusted().orElseThrow()).contains("been replaced");
        guard.consider(own, peers);
        assertThat(guard.isTrusted()).isTrue();

        guard.distrust(false);

        assertThat(guard.whyNotTrusted()).contains("waiting for the first answers of its peers");
    }

    @Test
    void aLogThatRunsBeyondThatOfItsTermsLeaderIsNotTrusted() {
        guard.consider(report(1, 4, 500), List.of(report(2, 4, 90, SURVEYED, LEADS), report(3, 4, 90, SURVEYED)));

        assertThat(guard.isSurveyed()).isFalse();
        assertThat(guard.whyNotTrusted().orElseThrow()).contains("is not the venue's");
    }

    @Test
    void copiesVoteOnlyInTermsBeyondThoseOfTheirOriginals() {
        guard.onHistories(new HistoryEnd(Timelines.NONE.then(7, 1, 0), 50), List.of());

        guard.consider(
                report(1, 4, 90, Report.Flag.COPIED), List.of(report(2, 4, 90, Report.Flag.COPIED), report(3, 4, 90)));

        assertThat(guard.isTrusted()).isTrue();
        assertThat(guard.mayVote(10_000, new Position(4, 90))).isFalse();
    }

    @Test
    void itVotesAsIfItHeldWhatItMayHaveAcknowledged() {
        guard.consider(report(1, 4, 10), List.of(report(2, 4, 90, SURVEYED, LEADS), report(3, 4, 50, SURVEYED)));

        assertThat(guard.isTrusted()).isFalse();
        assertThat(guard.mayVote(5, new Position(4, 89))).isFalse();
        assertThat(guard.mayVote(4, new Position(4, 90))).isFalse();
        assertThat(guard.mayVote(5, new Position(4, 90))).isTrue();

        guard.consider(report(1, 4, 90), List.of());
        assertThat(guard.isTrusted()).isTrue();
    }

    @Test
    void ofFiveThreeCanVouchOnlyIfTheNewestLeaderIsOne() {
        membership = FIVE;
        Report third = report(3, 4, 50, SURVEYED);
        Report own = report(1, 4, 10);

        guard.consider(own, List.of(report(2, 4, 50, SURVEYED), third, report(4, 4, 50, SURVEYED)));
        guard.consider(own, List.of(report(2, 4, 50, SURVEYED, LEADS), third, report(4, 5, 50, SURVEYED)));
        guard.consider(own, List.of(report(2, 4, 50, SURVEYED, LEADS), third, report(4, 4, 50)));
        assertThat(guard.isSurveyed()).isFalse();

        guard.consider(own, List.of(report(2, 4, 50, SURVEYED, LEADS), third, report(4, 4, 50, SURVEYED)));
        assertThat(guard.isSurveyed()).isTrue();
    }

    @Test
    void anOldDiskLearnsThatTheGroupHasGrown() {
        Report own = report(1, 4, 10);
        membership = FIVE;

        guard.consider(own, List.of(report(2, 4, 90, SURVEYED, LEADS), report(3, 4, 90, SURVEYED)));

        assertThat(guard.whyNotTrusted().orElseThrow()).contains("[4, 5]");
    }

    @Test
    void anEntryThatDiedUnwrittenWithItsLeaderIsNotWaitedForEver() {
        guard.consider(report(1, 4, 89), List.of(report(2, 4, 90, SURVEYED, LEADS), report(3, 4, 89, SURVEYED)));
        guard.consider(report(1, 4, 89), List.of(report(2, 4, 89), report(3, 4, 89, SURVEYED)));

        assertThat(guard.isTrusted()).isTrue();
    }

    @Test
    void aMajorityThatKnowsItHasLostDataDoesNotStartAfresh() {
        guard.consider(report(1, 0, -1, LOST_DATA), List.of(report(2, 0, -1, LOST_DATA), report(3, 4, 50)));

        assertThat(guard.isSurveyed()).isFalse();
    }

    @Test
    void aPeerThatStillCountsAReplacedMachineCannotVouch() {
        Report before = report(2, 4, 10, SURVEYED);
        lives = lives.with(3, 32);

        guard.consider(report(1, 4, 10), List.of(before, report(3, 4, 10)));
        assertThat(guard.isSurveyed()).isFalse();

        guard.consider(report(1, 4, 10), List.of(report(2, 4, 10, SURVEYED), report(3, 4, 10)));
        assertThat(guard.isSurveyed()).isTrue();
    }

    @Test
    void twoEmptyDisksThatAreToldThatTheClusterIsNewDoNotFollowALaggard() {
        RejoinGuard founder = new RejoinGuard(true);
        founder.distrust(true);

        founder.consider(report(1, 0, -1), List.of(report(2, 0, -1), report(3, 4, 50)));
        assertThat(founder.whyNotTrusted().orElseThrow()).contains("an operator");

        founder.consider(report(1, 0, -1), List.of(report(2, 1, -1, SURVEYED), report(3, 1, 0, SURVEYED)));
        assertThat(founder.isSurveyed()).as("the last of three true founders").isTrue();
    }

    @Test
    void aWipedMemberThatIsToldThatTheClusterIsNewOwnsUpOnceItSeesALog() {
        RejoinGuard wiped = new RejoinGuard(true);
        wiped.distrust(true);
        assertThat(wiped.hasLostData()).isFalse();

        wiped.consider(report(1, 0, -1), List.of(report(2, 4, 90, SURVEYED, LEADS), report(3, 4, 50, SURVEYED)));
        assertThat(wiped.hasLostData()).isTrue();

        Report own = report(1, 4, 20, SURVEYED, LOST_DATA);
        wiped.consider(own, List.of(report(2, 0, -1, LOST_DATA), report(3, 4, 50, SURVEYED)));
        assertThat(wiped.mayVote(5, new Position(4, 50))).isFalse();
    }

    @Test
    void aNewcomerThatWasStillCatchingUpDoesNotHoldUpAColdStart() {
        membership = Membership.UNKNOWN;
        Report newcomer = report(4, 4, 91);
        membership = THREE;

        guard.consider(report(1, 4, 90), List.of(report(2, 4, 90), report(3, 4, 90), newcomer));

        assertThat(guard.isTrusted()).isTrue();
    }

    /** What a power cut left of one member's copy of an acknowledged entry. */
    private enum Copy {
        NEVER_HAD,
        KEPT,
        LOST_UNAWARES,
        LOST_KNOWINGLY
    }

    /** The limit in {@code docs/limits.md}, over every combination of disks. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void anEntryIsLostOnlyIfAMajorityLosesItAndNoMajorityKnows(int members) {
        membership = members == 3 ? THREE : FIVE;
        int majority = members / 2 + 1;
        for (int combination = 0; combination < 1 << 2 * members; combination++) {
            List<Copy> copies = new ArrayList<>();
            List<Report> reports = new ArrayList<>();
            for (int id = 1; id <= members; id++) {
                Copy copy = Copy.values()[combination >> 2 * (id - 1) & 3];
                copies.add(copy);
                reports.add(
                        copy == Copy.LOST_KNOWINGLY
                                ? report(id, 4, 89, LOST_DATA)
                                : report(id, 4, copy == Copy.KEPT ? 90 : 89));
            }
            if (members - frequency(copies, Copy.NEVER_HAD) < majority) {
                continue;
            }
            RejoinGuard restarted = new RejoinGuard(false);
            for (int answered = 0; answered < members; answered++) {
                restarted.consider(reports.get(0), reports.subList(1, 1 + answered));
            }

            boolean raftWouldVote = copies.get(0) != Copy.KEPT;
            assertThat(raftWouldVote && restarted.mayVote(5, new Position(4, 89)))
                    .as("a vote for a log without the entry, given %s", copies)
                    .isEqualTo(!copies.contains(Copy.KEPT) && frequency(copies, Copy.LOST_KNOWINGLY) < majority);
        }
    }

    @Test
    void putBackIsAskedForOnlyOnceTheOneToAskHasHeardTheRelays() {
        RejoinGuard restarted = new RejoinGuard(false);
        Report own = report(2, 4, 90, Report.Flag.RELAY_AHEAD);
        Report third = report(3, 4, 90, Report.Flag.RELAY_AHEAD);

        restarted.consider(own, List.of(report(1, 4, 90, Report.Flag.RELAYS_UNCHECKED), third));
        assertThat(restarted.whyNotTrusted().orElseThrow()).contains("the relays to say");

        restarted.consider(own, List.of(report(1, 4, 90, Report.Flag.RELAY_AHEAD), third));
        assertThat(restarted.whyNotTrusted().orElseThrow()).contains("that of sequencer 1", "put-back");
    }

    private Report report(int id, long term, long lastIndex, Report.Flag... flags) {
        Position last = lastIndex < 0 ? Position.NONE : new Position(4, lastIndex);
        return Report.decode(new Report(id, term, last, membership, Set.of(flags), 0, 0, 0, 0, lives).encode())
                .orElseThrow();
    }
}
