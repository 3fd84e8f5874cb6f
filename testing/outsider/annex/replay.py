"""Holds what clients were sent against the venue's own account: each sequencer's files, and what `meridian replay` makes of the stream.

Usage: replay.py RECORD. Every run also doctors copies of the evidence, so a check that has gone blind fails it."""

from __future__ import annotations

import re
import struct
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from codec import Message, decode
from record import Record

ENTRY = struct.Struct("<chiqq")
OUTPUT = re.compile(r"    (to session|feed of instrument|to clearing session) (\d+) #(\d+)  (\w+)(.*)")
REQUEST = re.compile(r"(\d+)  \S+  session (\d+)  \w+ clientOrderId=(\d+)")
FIELD = re.compile(r" (\w+)=(\S*)")
RESPONSES, FEED, CLEARING = "to session", "feed of instrument", "to clearing session"
# The firm, and then Kind.REPORT_TAGS. Only those that have a name here are held against the replay.
REPORT = ("firm", "executionId", "side", "sequence", "orderId", "orderRef", "sessionId", "accountId", "instrumentId", "price", "quantity", "openQuantity",
          "filledQuantity", "filledValue", "fee", "", "funding", "", "balance", "", "reportNumber")
FIRMS = range(4, 9)  # As in record/Market.java.

Place = tuple[str, int, int]  # A stream's kind, its session or book, and a number in it.
Finding = tuple[str, str]


@dataclass(frozen=True)
class Evidence:
    heard: dict[Place, Message]
    records: list[str]
    replayed: dict[Place, tuple[int, str, str]]  # The record that caused it, its name and its fields.
    disks: dict[str, list[str]]
    fills: dict[tuple[int, int], Message]  # Of drop copy, by firm and report number.


def read(directory: Path) -> Evidence:
    records: list[str] = []
    replayed = {}
    for line in (directory / "replay.txt").read_text().splitlines():
        if output := OUTPUT.match(line):
            replayed[output[1], int(output[2]), int(output[3])] = len(records), output[4], output[5]
        elif not line.startswith("meridian: "):  # The driver has reported that failure.
            records.append(line)
    of_the_core = {name for (kind, _, _), (_, name, _) in replayed.items() if kind == FEED}  # Front ends make the other views.
    heard: dict[Place, Message] = {}
    fills = {}
    for kind, who, number, data in entries(directory):
        if kind == b"C":
            report: Message = dict(zip(REPORT, struct.unpack_from(f"<{len(REPORT)}q", data)))
            if report["executionId"]:
                fills[report["firm"], report["reportNumber"]] = report | {"side": "Buy" if report["side"] == 1 else "Sell"}
        elif kind == b"S":
            heard.setdefault((RESPONSES, who, number), decode(data))
        elif kind == b"F" and (message := decode(data))["is"] in of_the_core:
            heard.setdefault((FEED, message["instrumentId"], message["number"]), message)
    return Evidence(heard, records, replayed, {path.stem: path.read_text().splitlines() for path in sorted(directory.glob("*.disk"))}, fills)


def entries(directory: Path) -> Iterator[tuple[bytes, int, int, bytes]]:
    """Each kind once for every content, since the checker has compared the copies. See record/Kind.java."""
    seen = set()
    for path in sorted(directory.glob("*.tape")):
        tape, at = path.read_bytes(), 0
        while at + ENTRY.size <= len(tape):
            kind, length, who, _, number = ENTRY.unpack_from(tape, at)
            data, at = tape[at + ENTRY.size:at + ENTRY.size + length], at + ENTRY.size + length
            if kind == b"S" or (kind in b"FC" and data not in seen):
                seen.add(data)
                yield kind, who, number, data


def outcomes(evidence: Evidence) -> dict[tuple[int, int], int]:
    """The record that answered each request of each session."""
    return {(session, message["clientOrderId"]): message["sequence"] for (kind, session, _), message in evidence.heard.items()
            if kind == RESPONSES and message["clientOrderId"]}


def on_most_disks(evidence: Evidence) -> Iterator[Finding]:
    for name, disk in evidence.disks.items():
        if differing := next((theirs for theirs, ours in zip(disk, evidence.records) if theirs != ours), None):
            yield "another-history", f"{name} has {differing}"
    for request, sequence in outcomes(evidence).items():
        at = slice(sequence - 1, sequence)
        holders = [name for name, disk in evidence.disks.items() if disk[at] == evidence.records[at] != []]
        if len(holders) <= len(evidence.disks) // 2:
            yield "not-on-a-majority", f"request {request}, at {sequence}, is only with {holders}"


def sequenced_once(evidence: Evidence) -> Iterator[Finding]:
    places: dict[tuple[int, int], int] = {}
    newest: Counter[int] = Counter()
    for number, line in enumerate(evidence.records, 1):
        if not line.startswith(f"{number} "):
            yield "not-dense", f"record {number} is {line}"
            return
        if request := REQUEST.match(line):
            session, order = int(request[2]), int(request[3])
            if order != newest[session] + 1:
                yield "out-of-turn", f"after ID {newest[session]} comes {line}"
            places[session, order], newest[session] = number, order
    for answered, sequence in outcomes(evidence).items():
        if places.get(answered) != sequence:
            yield "lost", f"request {answered} was answered at {sequence}, and is at {places.get(answered)}"


def made_again(evidence: Evidence) -> Iterator[Finding]:
    for place, message in evidence.heard.items():
        sequence, name, fields = evidence.replayed.get(place, (0, "", ""))
        if (sequence, name) != (message["sequence"], message["is"]) or any(str(message[field]) != value for field, value in FIELD.findall(fields)):
            yield "differs", f"{place} was {message}, and is replayed at {sequence} as {name}{fields}"


def copied_again(evidence: Evidence) -> Iterator[Finding]:
    """Each firm has every fill that the replay has for it up to the last outcome, and no other."""
    last = max(outcomes(evidence).values(), default=0)
    replayed = {(session, int(values["reportNumber"])): values | {"sequence": str(sequence)}
                for (kind, session, _), (sequence, name, fields) in evidence.replayed.items()
                if kind == CLEARING and name == "ClearingFill" and session in FIRMS and (values := dict(FIELD.findall(fields)))}
    for place, fill in evidence.fills.items():
        if any(str(value) != replayed.get(place, {}).get(field) for field, value in fill.items() if field not in ("", "firm")):
            yield "drop-copy-differs", f"{place} was {fill}, and is replayed as {replayed.get(place)}"
    for place in replayed.keys() - evidence.fills.keys():
        if int(replayed[place]["sequence"]) <= last:
            yield "drop-copy-differs", f"{place} never came, and is replayed as {replayed[place]}"


def forgeries(real: Evidence) -> Iterator[tuple[str, Evidence]]:
    """The check that must fail, and the evidence for it."""
    last, names = max(outcomes(real).values()), list(real.disks)
    yield "not-on-a-majority", replace(real, disks=real.disks | {name: real.disks[name][:last - 1] for name in names[len(names) // 2:]})
    yield "another-history", replace(real, disks=real.disks | {names[0]: ["1  another record"]})
    yield "not-dense", replace(real, records=real.records[1:])
    yield "lost", replace(real, records=real.records[:last - 1])
    yield "out-of-turn", replace(real, records=[*real.records, f"{len(real.records) + 1} {real.records[last - 1].split(' ', 1)[1]}"])
    for name, field in ("OrderFilled", "fee"), ("BookTrade", "price"):
        place, message = next(each for each in real.heard.items() if each[1]["is"] == name)
        yield "differs", replace(real, heard={place: message | {field: message[field] + 1}})
    (number, fill), *later = sorted(real.fills.items())
    yield "drop-copy-differs", replace(real, fills=real.fills | {number: fill | {"fee": fill["fee"] + 1}})
    yield "drop-copy-differs", replace(real, fills=dict(later))


def findings(evidence: Evidence) -> Iterator[Finding]:
    for check in made_again, copied_again, sequenced_once, on_most_disks:
        yield from check(evidence)


def main(directory: Path) -> None:
    record, evidence = Record(directory), read(directory)
    record.counts.update(records=len(evidence.records), messages=len(evidence.heard), disks=len(evidence.disks), fills=len(evidence.fills))
    for check, example in findings(evidence):
        record.expect(False, check, example)
    for wanted, forged in () if record.broken else forgeries(evidence):  # They are made of sound evidence.
        record.counts["forgeries"] += 1
        record.expect(any(check == wanted for check, _ in findings(forged)), "blind", f"a forgery passed the check {wanted}")
    record.report("replay")


main(Path(sys.argv[1]))
