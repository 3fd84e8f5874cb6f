"""Runs every check, then every forgery, and says what came of them."""

from collections import Counter, defaultdict

import front_ends
import promises
from evidence import read
from forgeries import COMPACT_FORGERIES, FORGERIES

EXAMPLES = 3
FAULTS = ("kill", "pause", "isolate", "wipe", "stale", "scribble", "corrupt", "switch_offset", "clock")


def judge(directory):
    evidence = read(directory)
    describe(evidence)
    promised = promises.PROMISES | (front_ends.PROMISES if evidence.layout == "compact" else {})
    found = {check: list(check(evidence)) for checks in promised.values() for check in checks}
    for promise, checks in promised.items():
        violations = defaultdict(list)
        for kind, what in (violation for check in checks for violation in found[check]):
            violations[kind].append(what)
        print(f"{'BROKEN' if violations else 'held':<7}{promise}")
        for kind, cases in violations.items():
            print(f"         {len(cases):,} x {kind}", *cases[:EXAMPLES], sep="\n           ")
    return bool(evidence.drained) and catches_forgeries(evidence, found) and not any(found.values())


def catches_forgeries(evidence, found):
    missed = []
    forgeries = FORGERIES + COMPACT_FORGERIES * (evidence.layout == "compact")
    for check, kind, forge in forgeries:
        known = set(found[check])
        if not any(violation[0] == kind and violation not in known for violation in check(forge(evidence))):
            missed.append(kind)
    print(f"Doctored records caught: {len(forgeries) - len(missed)} of {len(forgeries)}", *missed, sep="\n  missed: ")
    return not missed


def describe(evidence):
    def received(role):
        return f"{sum(len(connection.received) for connection in evidence.at(role)):,}"

    copies = sum(len(connection.sent) for connection in evidence.at("orders")) - len(evidence.intents)
    faults = Counter(note["what"] for note in evidence.noted(*FAULTS) if note.get("query") not in ("on=false", "offset_s=0"))
    print(f"{len(evidence.intents):,} requests and {copies:,} copies over {len(evidence.at('orders')):,} connections;",
          f"{len(evidence.records):,} records")
    print(f"{received('orders')} responses, {received('feeds')} market data and {received('clearing')} FIX messages;",
          f"{len(evidence.hashes)} hashes")
    print("Faults:", ", ".join(f"{count} {fault}" for fault, count in faults.items()))
    print(f"Longest wait with a majority: {max(promises.waits(evidence), default=[0])[0] / 1e9:.2f} s")
    print(f"Shed: {sum(promises.is_rejected(outcome, 'Overloaded') for _, outcome in evidence.outcomes.values()):,}")
    print("Outages:", ", ".join(f"{(note['nanos'] - note['since']) / 1e9:.1f} s" for note in evidence.noted("outage")))
    if evidence.layout == "compact":
        calm, faults = front_ends.worst_waits(evidence)
        print("Worst wait, in ms, beside a replica's fault:",
              ", ".join(f"{fault} {wait / 1e6:.0f}" for fault, wait in ({"none": calm} | faults).items()))
        print("First login after a restart:",
              ", ".join(f"{node} {nanos / 1e9:.2f} s" for node, nanos in front_ends.first_logins(evidence).items()))
    print(f"Highest load average: {max((note['load'] for note in evidence.noted('act')), default=0):.2f} a core")
    if starved := [note["seconds"] for note in evidence.noted("starved")]:
        print(f"This program was itself held up {len(starved)} times, for up to {max(starved):.2f} s")
