"""Adds the calls of Trace to a throwaway checkout, from its root."""
import re
import shutil
from pathlib import Path

# A file, the text before which the call goes, and the call.
MARKS = [
    ("replica/Agreement", "echo.update(", "if (news && matches) T.onChange(9, certifier.certified());"),
    ("replica/Follower", "standing.onApplied(", 'if (Thread.currentThread().getName().startsWith("matching")) T.onChange(8, core.sequence());'),
    ("apply/Applier", "work += server.doWork(", "T.onChange(6, log.lastSequence());"),
    ("apply/Applier", "if (!streamAligned) {", "T.onChange(11, log.lastSequence() + 1);"),
    ("intake/Intake", "Entry.seal(", "T.put(5, Entry.timeNanos(next), nextBytes, term);"),
    ("relay/Relay", "work += server.doWork(", "T.onChange(7, log.lastSequence());"),
    ("orders/Connections", "unflushed.clear();", "if (!unflushed.isEmpty()) T.put(3, 0, 0, 0);"),
    ("ingress/SequencerClient", "offer(RecordKind.REQUEST", "T.order(1, sessionId, clientOrderId, 0, 0);"),
    ("ingress/SequencerClient", "leader.link.flush();", "T.put(4, 0, 0, 0);"),
    ("orders/LiveSession", "if (outcomeId != 0) {", "if (outcomeId != 0) T.order(2, id, outcomeId, Envelope.sequence(message, offset), 0);"),
    ("load/Floor", "boolean timed =", "T.order(10, meridian.harness.traffic.Market.sessionId(trader.number), Envelope.outcomeId(outcome, offset),"
     " lastOutcomeNanos - startNanos - dueNanos, Envelope.timeNanos(outcome, offset));"),
    ("intake/Intake", "indicesInFlight.addLong(index);", "T.put(12,index,0,0);"),
    ("consensus/Consensus", "intake.report(", "if (raft.leads()) T.onChange(13,raft.last().index());"),
    ("raft/Inbox", "long term = Math.max(ratis.term(), guard.floorTerm());", "if (request.getEntriesCount()>0) T.put(14,request.getEntries(request.getEntriesCount()-1).getIndex(),0,0);"),
    ("raft/RaftMember", "segments.beforeFlush(log);", "T.put(15,0,0,0);"),
    ("raft/RaftMember", "guard.memory().onSynced(", "T.put(16,index,0,0);"),
    ("raft/Replicator", "toldOneShort = index;", "T.onChange(17,index);"),
    ("apply/Applier", "fingerprints.add(", "T.put(18,applied.index(),0,0);"),
    ("traffic/Trader", "final int number;", "public"),
]

shutil.copy(Path(__file__).with_name("Trace.java"), "protocol/transport/src/main/java/meridian/platform")
for name, place, call in MARKS:
    (path,) = Path().glob(f"*/*/src/main/**/{name}.java")
    text = path.read_text()
    assert place in text, name
    path.write_text(text.replace(place, call.replace("T.", "meridian.platform.Trace.") + " " + place, 1))

# Constants that a system property of the same name can then change.
for name, constant in [("net/NettyClientNetwork", "CROWD_LINKS"), ("net/NettyClientNetwork", "CROWD_PACE_NANOS"),
                       ("orders/Intake", "SEND_INTERVAL_NANOS"), ("intake/Intake", "HICCUP_NANOS"), ("load/Phases", "SHORTEST_WAIT_NANOS")]:
    (path,) = Path().glob(f"*/*/src/main/**/{name}.java")
    path.write_text(re.sub(f"{constant} = (.*);", rf'{constant} = Integer.getInteger("{constant}", Math.toIntExact(\1));', path.read_text()))
