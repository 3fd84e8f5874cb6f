#!/usr/bin/env python3
"""Takes one safeguard of the lanes away at a time, and says whether LanesTest notices. Arguments: names, or none for all.

It needs `./meridian --version` and `mvn -pl core/scenarios -am test-compile` first.
"""

import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ROOT / "core/exchange/src/main/java/meridian/core"
MUTANTS = {
    "passed-maker": ("MailedLedger", "(isPassed ? Certainty.OVERRUN : 0)", "0"),
    "seller's-fee": ("MailedLedger", "(sellsHigh ? Certainty.OVERRUN : 0)", "0"),
    "old-losses": ("Certainty", "values[at + STAKES], TRADED);", "values[at + STAKES], 0);"),
    "losses-in-stakes": ("Margin", " + totals.realisable()", ""),
    "rounding": ("MailedLedger", "executions > verdict.bearableExecutions", "false"),
    "meetings": ("MailedLedger", "units > verdict.bearableUnits", "false"),
    "earlier-requests": ("Session", "+ requests * interval", ""),
    "margin-budget": ("Certainty", "values[at + MARGIN] = less(values[at + MARGIN], cost);", ""),
    "cash-budget": ("Certainty", "values[at + CASH] = less(values[at + CASH], hold);", ""),
    "coin-budget": ("Certainty", "values[holding + AMOUNT] = less(values[holding + AMOUNT], hold);", ""),
    "exposure": ("Certainty", "values[holding + AMOUNT] = Math.max(before, after);", ""),
    "position-limit": ("Certainty", "before + quantity > state.choices.mostExposure(ticket.account, perpetual) ||", ""),
    "stale-index": ("Certainty", "|| risk.checkPrices(ticket) != null", ""),
    "reduce-only": ("Certainty", "request.reduceOnly() == Flag.Yes", "false"),
    "narrowed-market": ("Certainty", "price != ticket.side().bandEdge() ||", ""),
    "open-orders": ("Certainty", "(mayRest && orders > account.maxOpenOrders())", "false"),
    "icebergs": ("Certainty", "account.icebergs() + asked > account.maxIcebergs()", "false"),
    "refusals": ("Trials", "verdict.unbearable = Certainty.TOUCHED;", ""),
    "trimming": ("Trials", "position.reducing(side) > 0", "false"),
    "open-interest": ("MailedLedger", "+ traded[book.id()] +", "+"),
    "capacity": ("OrderEntry", "(!mayRest || hasPlace(mayBeLarge))", "true"),
    "moved-band": ("OrderEntry", "if (isMarket || instruments.hasChanged(book))", "if (isMarket)"),
    "twice-named": ("BookStage", "row != last", "true"),
    "unusual-maker": ("MailedLedger", "&& !state.accounts.isUnusual(order.account())", ""),
    "stops": ("Batch", "state.stopQueues.hasNewlyTriggered()", "false"),
    "timers": ("BookStage", "&& !state.timers.hasRunOut(held.session(place))", ""),
    "peak": ("Settling", "+ Footprint.claimOf(own, promises)", ""),
    "race-for-rows": ("PooledTable", "synchronized (owner.lock())", ""),
    "race-for-sums": ("SummedSlabs", "synchronized (owner.lock())", ""),
    "race-for-blocks": ("Buckets", "all.abandon(old);", "synchronized (all.lock()) { all.fill(old); }"),
    "early-mail": ("Batch", "ledger.post(piece); progress.matched.value = ++matched;", "progress.matched.value = ++matched; ledger.post(piece);"),
}
RUNNER = """package meridian.core.lanes;
public class Runner { public static void main(String[] none) throws Exception {
    for (var story : CertaintyTest.class.getDeclaredMethods()) {
        if (story.getName().length() > 20 && story.getParameterCount() == 0) story.invoke(new CertaintyTest());
    }
    LanesTest test = new LanesTest(); test.tradersAtTheirLimits(); test.recordsOfEveryKindAndVersion(); test.onThreadsOfTheirOwn(); } }"""


def judge(name: str) -> None:
    source, old, new = MUTANTS[name]
    text, count = re.subn(r"\s*".join(map(re.escape, old.split())), new, next(SOURCES.rglob(source + ".java")).read_text())
    assert count == 1, (name, count)
    libraries = [*(Path.home() / ".m2/repository").glob("org/assertj/assertj-core/*/*.jar"), *(Path.home() / ".m2/repository").glob("org/opentest4j/*/*/*.jar")]
    with tempfile.TemporaryDirectory() as work:
        Path(work, source + ".java").write_text(text)
        Path(work, "Runner.java").write_text(RUNNER)
        path = ":".join(map(str, [work, ROOT / "core/exchange/target/classes", ROOT / "core/scenarios/target/test-classes", ROOT / "dist/latest/lib/*", *libraries]))
        subprocess.run(["javac", "-nowarn", "-proc:none", "-cp", path, "-d", work, *Path(work).glob("*.java")], check=True, capture_output=True)
        options = ["-ea", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED"]
        result = subprocess.run(["java", *options, "-cp", path, "meridian.core.lanes.Runner"], capture_output=True, text=True, check=False)
    test = re.search(r"Test\.(\w{19,})\(", result.stderr)
    print(f"{name}: " + (f"caught by {test[1]}" if test else "NOT CAUGHT " + result.stderr[:200]), flush=True)


with ThreadPoolExecutor(3) as pool:
    list(pool.map(judge, sys.argv[1:] or MUTANTS))
