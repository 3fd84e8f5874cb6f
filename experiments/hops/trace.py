"""Adds the calls of Trace to a throwaway checkout, from its root."""
import shutil
from pathlib import Path

INPUTS = ("for (int in = {at} + Batch.HEADER_BYTES; in < {at} + length; in = Batch.nextInput({of}, in)) "
          "if (Batch.kind({of}, in) == meridian.protocol.RecordKind.REQUEST) T.order({kind}, Batch.writerId({of}, in), Batch.clientOrderId({of}, in), 0);")

# A file, the text before which the call goes, and the call.
MARKS = [
    ("load/Phases", "DirectBuffer copy = session.send(", "T.order(22, meridian.harness.traffic.Market.sessionId(session.trader().number), session.nextClientOrderId(), T.design());"),
    ("ingress/SequencerClient", "offer(RecordKind.REQUEST", "T.order(1, sessionId, clientOrderId, 0);"),
    ("ingress/Batch", "link.send(frame", INPUTS.format(at=0, of="bytes", kind=4)),
    ("intake/Intake", "next.putBytes(nextBytes", INPUTS.format(at="offset", of="frame", kind=19)),
    ("intake/Intake", "indicesInFlight.addLong(index);", "T.put(12, index, 0);"),
    ("raft/Inbox", "long term = Math.max(ratis.term(), guard.floorTerm());",
     "if (request.getEntriesCount() > 0) T.put(14, request.getEntries(request.getEntriesCount() - 1).getIndex(), 0);"),
    ("raft/LogWriter", "hooks.keeper().beforeWriting();", "T.put(15, round.get(round.size() - 1).getIndex(), 0);"),
    ("raft/LogWriter", "announce(last.getIndex());", "T.put(16, last.getIndex(), 0);"),
    ("raft/DiskLog", "hooks.onCommit();", "T.put(17, getLastCommittedIndex(), 0);"),
    ("apply/Applier", "fingerprints.add(", "T.put(18, applied.index(), 0);"),
    ("relay/Relay", "work += server.doWork(", "T.onChange(7, log.lastSequence());"),
    ("replica/Follower", "batches.onFilled();", "T.onChange(8, decided);"),
    ("replica/Replica", "peerPort.attest(", "T.onChange(20, sequence);"),
    ("replica/Agreement", "echo.update(", "if (matches) T.onChange(9, certifier.certified());"),
    ("delivery/Outlets", "return work;", 'if (Thread.currentThread().getName().contains("gateway")) T.onChange(21, certified());'),
    ("orders/LiveSession", "if (outcomeId != 0) {", "if (outcomeId != 0) T.order(2, id, outcomeId, Envelope.sequence(message, offset));"),
    ("orders/Connections", "return writesAreLeft;", "if (!writesAreLeft) T.after(3, 2);"),
    ("load/Floor", "boolean timed =", "T.order(10, meridian.harness.traffic.Market.sessionId(trader.number), meridian.protocol.Envelope.outcomeId(outcome, offset),"
     " (lastOutcomeNanos - startNanos - dueNanos) / 1000);"),
    ("traffic/Trader", "final int number;", "public"),
]

shutil.copy(Path(__file__).with_name("Trace.java"), "protocol/transport/src/main/java/meridian/platform")
for name, place, call in MARKS:
    (path,) = Path().glob(f"*/*/src/main/**/{name}.java")
    text = path.read_text()
    assert place in text, name
    path.write_text(text.replace(place, call.replace("T.", "meridian.platform.Trace.") + " " + place, 1))
