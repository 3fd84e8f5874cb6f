"""Takes one fix at a time out of release 0.3.0 (7966e9ff), and runs the tests that its bug's page names. Each should fail.

Run it in a scratch copy of that commit, as:  python3 run.py [ID...]
The case 'none' changes nothing, and runs every one of those tests."""

import re
import subprocess
import sys
from pathlib import Path

# For each: the tests, and the edits as the end of a path, a text and what replaces it.
CASES = {
    "U3": ("meridian.frontend.orders.TimelineTest#aClientWithALost*,LostFeedHistoryTest", [
        ("orders/Logins.java", "if (lostAfter.isPresent())", "if (lostAfter.isPresent() && first < 0)"),
        ("feeds/Subscriber.java", "if (lostAfter.isEmpty())", "if (lostAfter.isEmpty() || from > 0)")]),
    "U5": ("PriceCeilingTest", [("admin/Markets.java", "book.setLimits(price,", "book.setLimits(book.maxPrice(),")]),
    "U8": ("PythonWireTest#aFillIsShown*", [("python/trade.py", "session.listen(LINGER_S)", "pass"),
                                          ("python/trade.py", "if session.listen(HEARTBEAT_S, sys.stdin.fileno()):", "if True:")]),
    "U9": ("FirmSessionsTest#aMistypedLogon*", [("clearing/FixConnection.java", "refuse(e.getMessage());", "")]),
    "U11": ("ReconciliationTest", [("trading/AccountUpdates.java", "long balance = state.balances.credit(account, asset, amount);",
                                    "long balance = state.balances.credit(account, asset, amount); if (amount != 0) return;")]),
    "U12": ("NoRiskReplicaTest,DeclaredFeedsTest#afterSixSeconds*", [
        ("trading/Risk.java", "return RejectReason.NoRiskReplica;", ""), ("trading/Risk.java", "return RejectReason.NoPriceQuorum;", "")]),
    "U14": ("PlainTcpTest,NettyNetworkTest#byDefault*,PythonWireTest#itSendsNothing*", [
        ("net/NettyClientNetwork.java", "throw new InsecureConnectionException(server);", ""),
        ("python/trade.py", 'os.environ.get("MERIDIAN_INSECURE") != "1"', "False")]),
    "U15": ("ShortOfDiskTest#noHistoryGoes*,RetentionPeriodTest#theyStay*",
            [("view/StorageView.java", "runningSeconds - retentionSeconds", "runningSeconds"),
             ("archive/ChunkStore.java", "|| oldest.second() >= keepFromSecond", "")]),
    "U16": ("AlertRulesTest", [("prometheus/alerts.yml", "gaps > 0\n        for: 10m\n        labels: {severity: page}",
                                "gaps > 0\n        for: 10m\n        labels: {severity: ticket}")]),
    "U19": ("VenueCommandsTest#aCommandDoesNotLogOut*", [("venue/Venue.java", "!takesOver && SessionInUse", "takesOver && SessionInUse")]),
    "T1": ("LargeArchiveTest#aStartJudges*", [("archive/ChunkStore.java", "List<Chunk> foreign = Stream.concat(",
                                               "for (Chunk each : holdings.all()) { if (Files.readAllBytes(each.path(directory)).length == 0) "
                                               "throw new IOException(\"cut short\"); } List<Chunk> foreign = Stream.concat(")]),
    "T3": ("LoginInAnOutageTest", [("orders/Logins.java", "sequenced.forEach(this::sendAwayIfStale);", ""),
                                   ("orders/Connection.java", "if (heardNanos - chatter", "if (connections.areEncrypted() && heardNanos - chatter")]),
    "T4-lock": ("meridian.sequencer.raft.ElectionTest#theTermAndTheVote*", [("raft/Election.java", "synchronized (division)", "synchronized (this)")]),
    "T4-term": ("meridian.sequencer.raft.ElectionTest#votesForOneTerm*",
                [("raft/Election.java", " && division.getInfo().getCurrentTerm() == round.term()", "")]),
}
CASES["none"] = (",".join(tests for tests, _ in CASES.values()), [])

for name in sys.argv[1:] or CASES:
    tests, edits = CASES[name]
    sound = {}
    for end, text, replacement in edits:
        [path] = [path for path in Path().rglob(end) if not {"test", "target", "testing", "experiments"} & set(path.parts)]
        assert text in sound.setdefault(path, path.read_text()), (name, text)
        path.write_text(path.read_text().replace(text, replacement))
    classes = {test.split("#")[0].split(".")[-1] for test in tests.split(",")}
    modules = {str(path).split("/src/")[0] for test in classes for path in Path().glob(f"*/*/src/test/**/{test}.java")}
    log = subprocess.run(["mvn", "-o", "-B", "-pl", ",".join(modules), "-am", "test", f"-Dtest={tests}", "-Dmaven.test.failure.ignore",
                          "-Dsurefire.failIfNoSpecifiedTests=false"], capture_output=True, text=True).stdout
    for path, text in sound.items():
        path.write_text(text)
    print(name, *(line[:250] for line in re.findall(r"Tests run:.* in .*|ERROR\]   .*|ERROR\] /.*|BUILD FAILURE", log)), sep="\n    ", flush=True)
