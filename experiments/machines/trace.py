"""Adds marks to the order path of a throwaway checkout, from its root. It follows one order in 256."""
from pathlib import Path

INPUTS = ("for (int in = {at} + Batch.HEADER_BYTES; in < {at} + length; in = Batch.nextInput({of}, in)) "
          "if (Batch.kind({of}, in) == meridian.protocol.RecordKind.REQUEST) T.order({kind}, Batch.writerId({of}, in), Batch.clientOrderId({of}, in), 0);")

# A file, the text before which the call goes, and the call.
MARKS = [
    ("load/Phases", "DirectBuffer copy = session.send(", "T.order(22, meridian.harness.traffic.Market.sessionId(session.trader().number), session.nextClientOrderId(), 0);"),
    ("orders/RequestFlow", "DirectBuffer request = intake.withDeadline(", "T.order(24, sessionId, Envelope.requestId(received, receivedOffset), 0);"),
    ("ingress/SequencerClient", "offer(RecordKind.REQUEST", "T.order(1, sessionId, clientOrderId, 0);"),
    ("ingress/Batch", "link.send(frame", INPUTS.format(at=0, of="bytes", kind=4)),
    ("intake/Intake", "next.putBytes(nextBytes", INPUTS.format(at="offset", of="frame", kind=19)),
    ("intake/Intake", "indicesInFlight.addLong(index);", "T.put(12, index, 0);"),
    ("engine/Follower", "matchedIndex = Math.max(matchedIndex, index);", "T.onChange(14, index);"),
    ("raft/LogWriter", "for (int i = 0; i < round.count(); i++) {", "T.put(15, keptIndex + round.count(), round.bytes());"),
    ("raft/FileLog", "mark.set(lastIndex);", "T.put(13, lastIndex, 0);"),
    ("raft/LogWriter", "promises.onSynced(round.term(", "T.put(16, lastIndex, 0);"),
    ("engine/RaftState", "committedIndex = Math.max(committedIndex, index);", "if (index > committedIndex) T.put(17, index, 0);"),
    ("apply/Applier", "fingerprints.add(", "T.put(18, applied.index(), 0);"),
    ("relay/Relay", "work += server.doWork(", "T.onChange(7, log.lastSequence());"),
    ("replica/Follower", "batches.onFilled();", "T.onChange(8, decided);"),
    ("replica/Publishing", "summary = batch.summary;", "T.onChange(20, last.sequence());"),
    ("delivery/Outlets", "return work;", 'if (Thread.currentThread().getName().contains("gateway")) T.onChange(21, released());'),
    ("delivery/Ballot", "long chain = output.chain();", "T.onRise(23, through);"),
    ("orders/LiveSession", "if (outcomeId != 0) {", "if (outcomeId != 0) T.order(2, id, outcomeId, Envelope.sequence(message, offset));"),
    ("orders/Connections", "return writesAreLeft;", "if (!writesAreLeft) T.after(3, 2);"),
    ("load/Floor", "boolean timed =", "T.order(10, meridian.harness.traffic.Market.sessionId(trader.number), meridian.protocol.Envelope.outcomeId(outcome, offset),"
     " (lastOutcomeNanos - startNanos - dueNanos) / 1000);"),
    ("traffic/Trader", "final int number;", "public"),
]

trace = (Path(__file__).parent.parent / "hops/Trace.java").read_text()
trace = trace.replace('"/dev/shm/stages"', 'System.getenv().getOrDefault("MERIDIAN_MARKS", "/nowhere")')
trace = trace.replace("    /** Marks the first", "    public static void onRise(int kind, long value) { if (ON && OWN.get().last[kind] < value) put(kind, value, 0); }\n\n    /** Marks the first")
Path("protocol/transport/src/main/java/meridian/platform/Trace.java").write_text(trace)
for name, place, call in MARKS:
    (path,) = Path().glob(f"*/*/src/main/**/{name}.java")
    text = path.read_text()
    assert place in text, name
    path.write_text(text.replace(place, call.replace("T.", "meridian.platform.Trace.") + " " + place, 1))
