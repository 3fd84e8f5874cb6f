package meridian.sequencer.raft.engine;

import static meridian.sequencer.raft.engine.Scene.among;
import static meridian.sequencer.raft.engine.Scene.input;
import static meridian.sequencer.raft.engine.Scene.require;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import meridian.sequencer.raft.engine.Appended.Result;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.junit.jupiter.api.Test;

/** One scene for each subtle rule, with its allowed case beside the forbidden one. */
class RulesTest {
    private static final Position FIRST = new Position(1, 0);

    @Test
    void theFloorLimitsVotes() {
        Scene scene = among(3);
        scene.floorTerm = 5;
        scene.floor = new Position(4, 9);
        require(!scene.isGranted(2, true, 5, scene.floor), "it votes in the floor's term");
        require(!scene.isGranted(2, true, 6, new Position(4, 8)), "it votes for a log below the floor");
        require(scene.isGranted(2, false, 5, scene.floor), "a pre-vote is not taken to be for the next term");
        require(scene.isGranted(2, true, 6, scene.floor), "it refuses a candidate at the floor");
    }

    @Test
    void theFloorLimitsLeaders() {
        Scene scene = among(3);
        scene.floorTerm = 5;
        scene.hear(4, FIRST, 0);
        require(
                scene.appended.result == Result.NOT_LEADER && scene.appended.term == 5,
                "it follows a leader below the floor");
        require(scene.appended.callId == 4, "a refusal does not echo the call ID");
        require(!scene.raft.stand(1), "it stands in a term below the floor");
        scene.pass(1);
        require(scene.raft.term() == 5, "it does not leap to the floor's term");
    }

    @Test
    void aMemberBelowItsFloorDoesNotStand() {
        Scene scene = among(3);
        scene.floor = new Position(1, 9);
        scene.pass(2000);
        require(scene.votesWanted.isEmpty(), "it stands although its log is below the floor");
    }

    @Test
    void anEmptyLogsVoteCountsOnlyBeforeAnyCommit() {
        for (long checkpointIndex : new long[] {LogStore.NO_INDEX, 0}) {
            Scene scene = new Scene(Membership.of(List.of(1, 2, 3)), checkpointIndex);
            scene.stand();
            scene.grant(2, Position.NONE);
            require(scene.raft.leads() == (checkpointIndex < 0), "an empty log's vote is counted wrongly");
        }
    }

    @Test
    void amongFiveEarlierVotersAreConfirmed() {
        Scene scene = among(5);
        scene.stand();
        scene.grant(2, FIRST);
        scene.grant(3, FIRST);
        scene.report(2, 3);
        require(!scene.raft.leads(), "it leads before it has confirmed its voters");
        scene.raft.onLinkClosed(2); // The report of 3 named a later life of 2.
        scene.report(3, 3);
        require(!scene.raft.leads(), "it counts a voter that has been replaced");
        scene.grant(4, FIRST);
        scene.report(3, 4, 3, 4);
        require(scene.raft.leads(), "another voter does not make up for it");
    }

    @Test
    void votesWaitForTheDisk() {
        Scene voter = among(3);
        voter.raft.onVoteWanted(2, 2, new VoteWanted(1, true, 2, FIRST));
        require(voter.vote == null, "a vote leaves before it is saved");
        voter.sync();
        require(voter.vote.granted() && !voter.isGranted(3, true, 2, FIRST), "it does not vote exactly once");
        Scene candidate = among(3);
        candidate.raft.stand(1);
        candidate.grant(2, FIRST);
        require(!candidate.raft.leads(), "it leads before its own vote is saved");
        candidate.sync();
        require(candidate.raft.leads(), "it does not lead once its vote is saved");
    }

    @Test
    void oneShortWaitsForTheTermsFirstCommit() {
        Scene scene = among(3, input(1, 10));
        scene.elect(2);
        scene.acknowledge(2);
        require(scene.raft.committedIndex() == 0, "an older entry is committed by its copies");
        require(scene.oneShorts.get(2) == 0, "copies count before the term's first commit");
        scene.acknowledge(2);
        long index = scene.propose();
        scene.sync();
        scene.pass(1);
        require(
                scene.oneShorts.get(2) == index && scene.raft.committedIndex() < index,
                "the follower is not told early");
    }

    @Test
    void aFollowerCommitsWhatItsDiskCompletes() {
        Scene scene = among(3);
        scene.hear(1, FIRST, 0, input(1, 10));
        scene.raft.onOneShort(1, 1);
        require(
                scene.raft.committedIndex() == 0 && scene.appended == null,
                "it counts an entry that is not on its disk");
        scene.sync();
        require(scene.raft.committedIndex() == 1 && scene.appended.matchedIndex == 1, "it does not count its own disk");
        scene.raft.onOneShort(1, 2);
        scene.hear(2, new Position(1, 1), 0, input(2, 11));
        scene.sync();
        require(scene.raft.committedIndex() == 1, "it commits on the word of an earlier leader");
        scene.raft.onOneShort(1, 2);
        require(scene.raft.committedIndex() == 1, "it commits on the late word of an earlier leader");
        scene.raft.onOneShort(2, 2);
        require(scene.raft.committedIndex() == 2, "it does not commit on the word of its leader");
    }

    /** No message gets this far, since a follower refuses one that reaches behind what it has committed. */
    @Test
    void aCommittedEntryIsNotTakenBack() {
        Scene scene = among(3, input(1, 10), input(1, 11));
        RaftState state =
                new RaftState(1, scene.store, scene, scene, new Timing(Scene.TIMEOUT_NANOS), new SplittableRandom(1));
        state.commit(1);
        assertThatThrownBy(() -> state.cutFrom(1)).hasMessageContaining("is committed");
        require(scene.store.lastIndex() == 2, "a refused cut takes entries back");
        state.cutFrom(2);
        require(scene.store.lastIndex() == 1, "it keeps an entry that is not committed");
    }

    @Test
    void aWriteFromBeforeACutProvesNothing() {
        Scene scene = among(3);
        scene.hear(1, FIRST, 0, input(1, 10));
        scene.hear(2, FIRST, 0, input(2, 11));
        scene.store.completeOne().accept(scene.raft);
        require(scene.raft.syncedIndex() == 0, "the write of a replaced entry counts for its replacement");
    }

    @Test
    void aProbesStampExposesAForeignLog() {
        Scene scene = among(3, input(1, 10));
        scene.hear(1, new Position(1, 1), 10);
        require(!scene.foreign && scene.appended.matchedIndex == 1, "it refuses its own history");
        scene.hear(1, new Position(1, 1), 11);
        require(scene.foreign && scene.appended == null, "it takes a foreign log for the leader's");
        Scene leader = among(3, input(1, 10));
        leader.elect(2);
        require(leader.appends.get(2).previousStamp == 10, "a probe has no stamp");
    }

    @Test
    void aHeartbeatNamesAnIndexOnlyWhenTheDiskIsIdle() {
        Scene scene = among(3);
        scene.hear(1, FIRST, 0, input(1, 10));
        scene.hear(1, new Position(1, 1), 0);
        require(
                scene.appended.heartbeat && scene.appended.matchedIndex == -1,
                "a heartbeat acknowledges an unsynced entry");
        scene.sync();
        scene.hear(1, new Position(1, 1), 0);
        require(
                scene.appended.matchedIndex == 1 && scene.appended.call == 7,
                "a heartbeat does not make up for a lost answer");
    }

    @Test
    void anAnswerToAnEarlierTermIsIgnored() {
        Scene scene = among(3);
        scene.elect(2);
        scene.acknowledge(2);
        scene.appends.get(2).callId--;
        scene.acknowledge(2);
        require(!scene.raft.takesInput(), "an answer to an earlier term counts");
    }

    /** Member 1 leads 1 to 4, and has logged the removal of 4. */
    private static Scene removing() {
        Scene scene = among(4);
        scene.elect(2, 3);
        scene.acknowledge(2, 3, 4);
        scene.acknowledge(2, 3, 4);
        require(scene.raft.removeMember(4) && !scene.raft.removeMember(3), "not exactly one change is taken at a time");
        scene.sync();
        scene.pass(1);
        return scene;
    }

    @Test
    void aJointEntryNeedsBothMajorities() {
        Scene scene = removing();
        long joint = scene.store.membersIndex();
        scene.acknowledge(2);
        require(
                scene.raft.committedIndex() < joint && scene.store.members().isChanging(),
                "the new voters commit alone");
        scene.acknowledge(4);
        require(scene.store.members().equals(Membership.of(List.of(1, 2, 3))), "the change does not end");
    }

    @Test
    void aLeaverGetsItsRemovalLast() {
        Scene scene = removing();
        long joint = scene.store.membersIndex();
        require(scene.sentUpTo(4) < joint, "the leaver has its removal before a majority of those who stay");
        scene.acknowledge(2);
        require(scene.sentUpTo(4) == joint, "the leaver never gets its removal");
    }

    @Test
    void aLeaverVotesButDoesNotStand() {
        Scene scene = new Scene(new Membership(List.of(2, 3, 4), List.of(1, 2, 3, 4)), 0);
        scene.pass(2000);
        require(scene.votesWanted.isEmpty(), "a leaver stands");
        require(scene.isGranted(2, true, 2, FIRST), "a leaver does not vote");
    }

    @Test
    void anUnknownCandidateNeedsTheLongerLog() {
        Scene scene = among(3);
        require(!scene.isGranted(4, true, 9, FIRST) && scene.raft.term() == 1, "a removed member disturbs it");
        require(scene.isGranted(4, true, 9, new Position(1, 1)), "it refuses a newcomer with the longer log");
    }

    @Test
    void anUnknownCandidateNeedsTheLongerLogForAPreVoteToo() {
        Scene scene = among(3);
        require(!scene.isGranted(4, false, 9, FIRST), "it would vote for a removed member");
        require(scene.isGranted(4, false, 9, new Position(1, 1)), "it would refuse a newcomer with the longer log");
    }

    @Test
    void aShorterLogGetsNoPreVote() {
        Scene scene = among(3, input(1, 10));
        require(!scene.isGranted(2, false, 1, FIRST), "it would vote for a shorter log");
        require(scene.isGranted(2, false, 1, new Position(1, 1)), "it would refuse a log as long as its own");
    }

    @Test
    void aPreVoteChangesNothing() {
        Scene scene = among(3);
        scene.hear(1, FIRST, 0);
        require(!scene.isGranted(3, false, 1, FIRST), "it would vote although it hears a leader");
        scene.raft.onHungUp(2);
        for (int asked = 0; asked < 6; asked++) {
            require(scene.isGranted(3, false, 1, FIRST), "it would not vote although its leader has hung up");
            scene.pass(100);
        }
        require(scene.votesWanted.containsKey(2), "another's pre-votes keep it from standing");
        require(!scene.votesWanted.get(2).binding() && scene.raft.term() == 1, "a pre-vote raises the term");
    }

    @Test
    void aHandoverHoldsInputForAWhile() {
        Scene scene = among(3);
        scene.elect(2);
        scene.acknowledge(2);
        scene.acknowledge(2);
        require(scene.raft.handOver(3) && scene.propose() == Raft.REFUSED, "it takes input during a handover");
        for (int millis = 0; millis < 1100; millis++) {
            scene.acknowledge(2);
        }
        require(scene.takeOvers.get(0).equals(scene.store.last()), "the successor is not told where the log ends");
        require(scene.propose() != Raft.REFUSED, "a failed handover holds input for ever");
    }

    @Test
    void aSuccessorNeedsTheWholeLog() {
        Scene scene = among(3);
        scene.raft.onTakeOver(new Position(1, 1));
        require(scene.raft.term() == 1, "it takes over without the leader's last entry");
        require(!scene.raft.wasHandedTheLeadOf(2), "it would take a later election for the handover that failed");
        scene.raft.onTakeOver(FIRST);
        scene.raft.onTakeOver(FIRST);
        require(scene.raft.term() == 2 && scene.raft.wasHandedTheLeadOf(2), "it does not stand exactly once");
    }

    @Test
    void aLeaderStepsDownForSilenceButNotForItsOwnPause() {
        Scene scene = among(3);
        scene.elect(2);
        scene.pause(60_000);
        require(scene.raft.leads(), "it takes its own pause for the followers' silence");
        scene.pass(500);
        require(!scene.raft.leads(), "it leads although nobody answers");
    }

    @Test
    void aNewcomerStandsOnlyOnceItIsAdmittedAndALateCopyDoesNotUndoThat() {
        Scene scene = new Scene(Membership.of(List.of(2, 3, 4)), 0);
        scene.pass(2000);
        require(scene.votesWanted.isEmpty(), "it stands before it is admitted");
        Membership withIt = Membership.of(List.of(1, 2, 3, 4));
        scene.hear(1, FIRST, 0, input(1, 10), new SimulatedDisk.Entry(1, LogStore.NO_STAMP, withIt));
        scene.hear(1, FIRST, 0, input(1, 10));
        require(scene.store.members().equals(withIt), "a late copy undoes its admission");
        scene.pass(2000);
        require(scene.votesWanted.containsKey(2), "it does not stand once it is admitted");
    }

    @Test
    void votesForOneTermDoNotMakeItTheLeaderOfALaterOne() {
        Scene scene = among(3);
        scene.stand();
        Vote late = new Vote(scene.votesWanted.get(3).call(), true, 2, FIRST);
        scene.hear(3, FIRST, 0);
        scene.sync();
        scene.pass(600);
        scene.grant(2, FIRST);
        scene.sync();
        scene.raft.onVote(3, late);
        require(scene.raft.term() == 4 && !scene.raft.leads(), "a vote of an earlier term counts");
    }

    @Test
    void votersThatAnswerAfterTheLongestTimerStillElectIt() {
        Scene scene = among(3);
        Map<Integer, Long> callsByMillis = new HashMap<>();
        for (int millis = 0; millis < 10_000 && !scene.raft.leads(); millis++) {
            scene.pass(1);
            scene.sync();
            if (scene.votesWanted.containsKey(2)) {
                callsByMillis.put(millis + 700, scene.votesWanted.remove(2).call());
            }
            if (callsByMillis.containsKey(millis)) {
                scene.raft.onVote(2, new Vote(callsByMillis.get(millis), true, 1, FIRST));
            }
        }
        require(scene.raft.leads(), "slow voters never elect it");
    }

    @Test
    void theTimeThatAVoteTakesToSaveIsNobodysSilence() {
        Scene scene = among(3);
        scene.raft.onVoteWanted(2, 2, new VoteWanted(1, true, 2, FIRST));
        scene.pass(700);
        scene.raft.onVoteWanted(3, 3, new VoteWanted(1, false, 2, FIRST));
        require(!scene.vote.granted(), "it would vote against the candidate whose vote it is saving");
        scene.sync();
        scene.pass(700);
        require(!scene.raft.stand(2) && scene.votesWanted.isEmpty(), "it stands against its own candidate");
        scene.pass(700);
        require(!scene.votesWanted.isEmpty(), "it waits for its candidate for ever");
    }

    @Test
    void theSteadyPathAllocatesNothing() {
        int entries = 2_000; // Too few for the compiler to take allocations away.
        require(SteadyMember.allocatedFor(entries) < entries, "an entry allocates");
    }

    @Test
    void ofTwoWhosePreVotesCrossTheLesserGivesWay() {
        for (boolean otherIsBetter : new boolean[] {false, true}) {
            Scene scene = among(3);
            scene.pass(500);
            require(scene.isGranted(2, false, 1, new Position(1, otherIsBetter ? 1 : 0)), "it refuses the other");
            scene.grant(2, FIRST);
            require(scene.raft.term() == (otherIsBetter ? 1 : 2), "the wrong one gives way");
        }
    }

    @Test
    void aCandidateKeepsItsVotersWaitingWhileItConfirmsThem() {
        Scene candidate = among(5);
        candidate.stand();
        candidate.grant(2, FIRST);
        candidate.grant(3, FIRST);
        candidate.votesWanted.clear();
        candidate.pass(100);
        require(candidate.votesWanted.keySet().equals(Set.of(2, 3)), "its voters' timers run out");

        Scene voter = among(5);
        require(voter.isGranted(2, true, 2, FIRST) && !voter.isGranted(3, false, 2, FIRST), "a voter deserts it");
        require(voter.isGranted(2, false, 2, FIRST), "it cannot try again");
    }

    @Test
    void aProbeWithoutAStampVouchesForNoInput() {
        Scene scene = among(3, input(1, 10));
        scene.hear(2, new Position(1, 1), LogStore.NO_STAMP);
        require(scene.appended.result == Result.INCONSISTENCY && scene.appended.nextIndex == 1, "it needs no proof");
        scene.hear(2, FIRST, LogStore.NO_STAMP);
        require(scene.appended.result == Result.SUCCESS, "it refuses what is committed");
    }

    @Test
    void eachSidePassesOverTermsThatTheOtherCannotHave() {
        Scene follower = among(3, input(1, 10), input(3, 11), input(3, 12), input(3, 13));
        follower.hear(4, new Position(2, 4), 14);
        require(follower.appended.nextIndex == 2 && follower.appended.termBeforeNext == 1, "the follower creeps");

        Scene leader = among(3, input(1, 10), input(3, 11), input(3, 12), input(3, 13));
        leader.elect(2);
        Appended answer = follower.appended;
        answer.call = leader.appends.get(2).call;
        answer.nextIndex = 4;
        answer.termBeforeNext = 2;
        leader.raft.onAppended(2, answer);
        leader.pass(1);
        require(leader.appends.get(2).previousIndex == 1, "the leader creeps");
    }

    @Test
    void aCandidateAsksAgainWhenALinkOpens() {
        Scene scene = among(3);
        scene.stand();
        scene.raft.onLinkClosed(2);
        scene.votesWanted.clear();
        scene.raft.onLinkOpened(2);
        require(scene.votesWanted.containsKey(2), "it does not ask again");
        scene.grant(2, FIRST);
        require(scene.raft.leads(), "the new vote does not count");
    }

    @Test
    void afterALostElectionItMayStandAgainAtOnceWithAPreVote() {
        Scene scene = among(3);
        scene.stand();
        require(!scene.raft.stand(2), "it breaks off its own round");
        scene.raft.onLinkClosed(2);
        scene.raft.onLinkClosed(3);
        require(scene.raft.stand(2) && !scene.votesWanted.get(2).binding(), "it waits for its timer");
    }
}
