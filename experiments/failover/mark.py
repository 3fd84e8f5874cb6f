#!/usr/bin/env python3
"""Puts a line that prints the time at each step of a failover into the sources below the current directory."""

import re
from pathlib import Path

# The file, the text that the mark follows, the step's name, and a condition.
MARKS = [
    ("Disablings", r"long beganNanos = RunClock.now\(\);", '"FAULT:" + fault.action()', "true"),
    ("fault/*Changes", r"boolean asked = true;", '"FAULT:TRANSFER"', "true"),
    ("Leadership", r"long timeoutMillis = [^;]*;", '"urges"', "true"),
    ("LeaderWatch", r"leaderless = lost;", '"lost"', "lost"),
    ("LeaderWatch", r"longestSilenceNanos = silenceNanos;", '"WARY:" + silenceNanos / 1_000_000', "true"),
    ("Stopwatch", r"worstWaitsNanos.length - 1\);", '"WAIT:" + (nowNanos - dueNanos) / 1_000_000', "nowNanos - dueNanos > 20_000_000 && (nowNanos - dueNanos) >> 23 > worstWaitsNanos[slot] >> 23"),
    ("Election", r"void standAtOnce\(\) \{", '"stands"', "true"),
    ("Election", r"urgedBallot = begin\(true\);", '"saved"', "true"),
    ("raft/Inbox", r"private void onVote\([^{]*\{", '"asked"', "true"),
    ("raft/Inbox", r"RequestVoteReplyProto reply = withDeclaredEnd[^;]*;", '"voted"', "true"),
    ("Election", r"\} else if \(round.binding\(\)\) \{", '"won"', "true"),
    ("Election", r"RatisInternals.lead\(division\);", '"leads"', "true"),
    ("Replicator", r"probing = false;", '"probed"', "true"),
    ("raft/DiskLog", r"hooks.onCommit\(\);", '"committed"', "termAt(before) != termAt(getLastCommittedIndex())"),
    ("operator/Main", r"void main\(String\[\] arguments\) \{", '"FAULT:start"', 'arguments.length > 1 && arguments[0].equals("node")'),
    ("NodeCommand", r"Preloading.await\(\);", '"preloaded"', "true"),
    ("NodeCommand", r"LiveNode node = LiveNode.standalone[^;]*;", '"node"', "true"),
    ("sequencer/Sequencer", r"Network streamNetwork = node.newNetwork\(\);", '"role"', "true"),
    ("sequencer/Sequencer", r"node.onStop\(stream\);", '"stream"', "true"),
    ("sequencer/Sequencer", r"raft.start\(\);", '"built"', "true"),
    ("Opener", r"files.prepareForOpening\(\);", '"opening"', "true"),
    ("Opener", r"boolean damaged = new LogRepair[^;]*;", '"repaired"', "true"),
    ("RaftMember", r"opened = result.server\(\);", '"opened"', "true"),
    ("Applier", r"streamAligned = true;", '"aligned"', "true"),
    ("Applier", r"replayed = true;", '"replayed"', "true"),
    ("sequencer/intake/Intake", r"private void changeReign\([^{]*\{", '"reign"', "leadingTerm > 0"),
    ("SequencerClient", r"outbox.rewind\(\);", '"resent"', "frontEnd"),
    ("Applier", r"private void forceOncePerTerm\(long term\) \{", '"applied"', "term != forcedTerm"),
    (
        "ReplicaPair",
        r"\n(?= *advancedNanos = position > before)",
        '"output"',
        "role == NodeRole.GATEWAY && position > before && clock.nanoTime() - advancedNanos > 8_000_000",
    ),
]

for name, place, step, condition in MARKS:
    (file,) = [found for found in Path().glob(f"*/*/src/main/**/{name}.java") if found.parts[0] != "experiments"]
    mark = f'if ({condition}) {{ System.err.println(String.join(" ", "STEP", Long.toString(System.currentTimeMillis()), {step})); }}'
    text, count = re.subn(place, r"\g<0>" + mark, file.read_text(), count=1)
    if not count:
        print(f"no place for {step} in {file}")
    file.write_text(text)
