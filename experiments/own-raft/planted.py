"""Plants one bug at a time in a copy of the engine, and says whether the scenes and the seeds catch it. `run planted` calls it."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PACKAGE = "meridian.sequencer.raft.engine"
SOURCES = Path(__file__).parent / "src/main/java" / PACKAGE.replace(".", "/")
JAVA = sys.argv[2:]

# The bug, its class, the right text and the wrong one.
BUGS = [
    ("Floor: votes ignore it", "Voter", "!state.guard.mayVote(votingTerm, request.last())", "false"),
    ("Floor: leaders below its term are followed", "Follower", "Math.max(state.term(), state.guard.floorTerm())", "state.term()"),
    ("Floor: a member below it stands", "Election", "state.guard.mayStand()", "true"),
    ("Floor: a member stands in a term below it", "Election", "state.term() >= state.guard.floorTerm()", "true"),
    ("An empty log's vote counts", "Canvass", "!emptyLog ||", "true ||"),
    ("Canvass: voters are not confirmed", "Canvass", "CONFIRMATIONS = 2", "CONFIRMATIONS = 0"),
    ("Canvass: lives are not learnt first", "Canvass", "CONFIRMATIONS = 2", "CONFIRMATIONS = 1"),
    ("OneShort: before the term's first commit", "Replication", "!state.hasCommittedInTerm() ||", ""),
    ("OneShort: the follower does not wait for its disk", "Follower", "Math.min(matchedIndex, state.syncedIndex())", "matchedIndex"),
    ("OneShort: an earlier leader's word is kept", "Follower", "oneShortIndex = NO_INDEX; owed.clear();", "owed.clear();"),
    ("previousStamp is not compared", "Follower", "own == append.previousStamp", "true"),
    ("previousStamp is not sent", "Replicator", "probing ? log.stampUpTo(nextIndex - 1) : NO_STAMP", "NO_STAMP"),
    ("Members: the new voters decide alone", "Quorum", "isChanging() ? Math.min(value, reachedBy(outgoing, valueOf)) : value", "value"),
    ("Members: a change begins before the last is committed", "MemberChange", "boolean isSettled() { return", "boolean isSettled() { return newcomer == Raft.NOBODY ||"),
    ("Members: a leaver stands", "Election", "isVoter(state.self)", "isMember(state.self)"),
    ("Members: an unknown candidate is refused", "Voter", ": comparison > 0", ": false"),
    ("Members: a leaver gets its removal at once", "Replication", "if (!quorum.isChanging() || quorum.isVoter(follower))", "if (true)"),
    ("A pre-vote puts off the voter's timer", "Voter", "} else if (!request.binding()) {", "} else if (!request.binding()) { state.restartTimer(1);"),
    ("A handover does not hold input", "Leader", "&& !handover.isUnderWay()", ""),
    ("A successor stands without the whole log", "Election", "state.log.last().isBefore(leaderLast)", "false"),
    ("The call ID is not compared", "Leader", "answer.callId != state.term()", "false"),
    ("A heartbeat acknowledges unsynced entries", "Follower", "idle ? index : NO_INDEX", "index"),
    ("An append is acknowledged before it is synced", "Follower", "hasOneUpTo(state.syncedIndex())", "hasOneUpTo(Long.MAX_VALUE)"),
    ("A write from before a cut counts", "RaftState", "cut == cuts", "true"),
    ("A vote leaves before it is saved", "Voter", "owed != null && state.isVoteSaved()", "owed != null"),
    ("A member votes twice", "RaftState", "(votedFor == Raft.NOBODY || votedFor == candidate)", "true"),
    ("A shorter log gets a vote", "Voter", "comparison >= 0", "true"),
    ("Older entries are committed by their copies", "Replication", "state.log.termAt(index) == state.term()", "true"),
]


def plant(name: str, right: str, wrong: str, directory: str) -> None:
    pattern = r"\s+".join(map(re.escape, right.split()))
    text, count = re.subn(pattern, wrong, (SOURCES / f"{name}.java").read_text())
    if not count:
        sys.exit(f"{name} no longer says: {right}")
    source = Path(directory, f"{name}.java")
    source.write_text(text)
    subprocess.run(["javac", "-d", directory, str(source)], check=True)


def run(directory: str, test: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    path = f"{directory}:{os.environ['CLASSPATH']}"
    command = [*JAVA, "-cp", path, f"{PACKAGE}.{test}", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def main(seeds: str) -> None:
    missed = 0
    print(f"| Planted bug | A scene fails | Seeds of {seeds} that fail |\n|---|---|---|")
    for bug, name, right, wrong in BUGS:
        with tempfile.TemporaryDirectory() as directory:
            plant(name, right, wrong, directory)
            in_scene = run(directory, "Rules").returncode != 0
            failed = int(re.findall(r"(\d+) seeds failed", run(directory, "Seeds", "0", seeds).stdout)[0])
        missed += not (in_scene or failed)
        print(f"| {bug} | {'Yes' if in_scene else 'No'} | {failed} |", flush=True)
    sys.exit(f"{missed} not caught" if missed else 0)


if __name__ == "__main__":
    main(sys.argv[1])
