"""Judges a run in which a standby was promoted:  promotion.py RECORD

It reads the main load's tapes and the annex's record. Every client must resume exactly or be told of the loss, and `meridian lost` must list just that."""

from __future__ import annotations

import csv
import json
import math
import struct
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime, timezone
from pathlib import Path

from codec import Message, decode
from market import FOUNDER
from orders import QUOTE_REFS
from record import Record
from web_answers import HISTORY_LOST, check_settled, check_streams_are_back

DIRECTORY = Path(sys.argv[1])
PROMOTED_AT, FORK = (json.loads((DIRECTORY / "promotion").read_text())[key] for key in ("at", "fork"))
ENTRY = struct.Struct("<cHiqq")  # As in record/Kind.java.
CAUSES = "history_lost", "HistoryLost", "cannot resume"
EVENTS = {"OrderAccepted": "Accepted", "ExtendedOrderAccepted": "Accepted", "OrderReplaced": "Replaced", "StopReplaced": "Replaced",
          "OrderCancelled": "Cancelled", "OrderTriggered": "Triggered"}
Client = tuple[str, int, int]


def tapes() -> Iterator[tuple[bytes, int, int, int, bytes]]:
    for data in map(Path.read_bytes, sorted(DIRECTORY.glob("*.tape"))):
        offset = 0
        while offset < len(data):
            kind, length, who, at, number = ENTRY.unpack_from(data, offset)
            offset += ENTRY.size + length
            yield kind, who, at, number, data[offset - length:offset]


class Clients:
    """What each client had before and after the promotion, by number, and what it was told. A subscriber counts once for each book."""

    def __init__(self, record: Record) -> None:
        self.before: dict[Client, dict[int, Message]] = defaultdict(dict)
        self.after: dict[Client, dict[int, Message]] = defaultdict(dict)
        self.told: dict[Client, set[str]] = defaultdict(set)
        for kind, who, at, number, data in tapes():
            if kind == b"S":
                self.add(("trader", who, 0), at, number, decode(data))
            elif kind == b"A" and at > PROMOTED_AT:
                # A trader takes no heed of what comes on a connection that it has left, and so asks for those numbers again.
                heeded = int.from_bytes(data, "little") - 1
                self.before["trader", who, 0] = {each: message for each, message in self.before["trader", who, 0].items() if each <= heeded}
            elif kind == b"F":
                self.add_from_feed(who, at, decode(data))
            elif kind == b"C":
                _, execution, _, of_fill, of_transfer, *_, report_number, _ = struct.unpack(f"<{len(data) // 8}q", data)
                self.add(("drop copy", who, 0), at, report_number, {"sequence": of_fill if execution else of_transfer, "bytes": data})
            elif kind == b"N":
                self.told["drop copy" if number else "trader", who, 0].add(data.decode().split(" ", 2)[-1])
        for entry in record.entries["response"]:
            self.add(("trader", entry["who"], 0), entry["at"], entry["number"], entry["message"])
        for entry in record.entries["turned away"]:
            if entry["message"].get("port") == "orders":
                self.told["trader", entry["who"], 0].add(entry["message"]["text"])
        self.add_fix_traders(record)

    def add(self, client: Client, at: int, number: int, message: Message) -> None:
        (self.before if at < PROMOTED_AT else self.after)[client][number] = message

    def add_from_feed(self, who: int, at: int, message: Message) -> None:
        if "number" in message:
            self.add(("subscriber", who, message["instrumentId"]), at, message["number"], message)
        elif "reason" in message:
            self.told["subscriber", who, message["instrumentId"]].add(message["reason"])

    def add_fix_traders(self, record: Record) -> None:
        """A report has no record's number, so its time stands in for that."""
        lost = [message for had in self.before.values() for message in had.values() if message["sequence"] > FORK]
        first_lost = min((message["time"] for message in lost if "time" in message), default=PROMOTED_AT)
        for entry in record.entries["fix report"]:
            made = datetime.strptime(entry["message"]["60"][:21], "%Y%m%d-%H:%M:%S.%f").replace(tzinfo=timezone.utc)
            is_lost = round(made.timestamp() * 1000) >= first_lost // 10**6
            self.add(("FIX trader", entry["who"], 0), entry["at"], int(entry["message"]["198"]), {"sequence": FORK + is_lost, "order": entry["message"]["11"]})
        for entry in record.entries["fix admin"]:
            self.told["FIX trader", entry["who"], 0].add(entry["message"].get("58", ""))


def check_resumption(record: Record, clients: Clients, client: Client) -> None:
    before, after = clients.before[client], clients.after[client]
    causes = [text for text in clients.told[client] if any(cause in text for cause in CAUSES)]
    standing = max((number for number, message in before.items() if message["sequence"] <= FORK), default=0)
    if standing < max(before):
        record.counts[f"{client[0]}s that had lost records"] += 1
        record.expect(not after, "resumed-across-a-loss", client)
        record.expect(causes, "loss-untold", client, clients.told[client])
        record.expect(client[0] != "trader" or all(int(text.split()[1]) == standing for text in causes), "wrong-loss", client, standing, causes)
    else:
        record.counts[f"{client[0]}s that had none"] += 1
        record.expect(after and not causes, "turned-away", client, clients.told[client])
        record.expect(before | after == after | before, "retracted", client)
        record.expect(len(numbers := before | after) == max(numbers) - min(numbers) + 1, "gap", client)
        outcomes = [message["clientOrderId"] for _, message in sorted(numbers.items()) if message.get("clientOrderId")]
        record.expect(all(later == earlier + 1 for earlier, later in zip(outcomes, outcomes[1:])), "exactly-once", client)


def rows(table: str, *columns: str) -> Counter[tuple[str, ...]]:
    lines = path.read_text().splitlines() if (path := DIRECTORY / "lost" / f"{table}.csv").exists() else []
    return Counter(tuple(row[column] for column in columns) for row in csv.DictReader(lines))


def check_list(record: Record, clients: Clients) -> None:
    """It has each lost event that a trader heard, once. It may have others only from the record on which that trader's connection ended."""
    had = {who: list(messages.values()) for (kind, who, _), messages in clients.before.items() if kind == "trader"}
    lost = [message | {"who": who, "orderRef": message.get("orderRef", message["clientOrderId"]), "event": EVENTS.get(message["is"])}
            for who, messages in had.items() for message in messages if message["sequence"] > FORK]
    last_heard = {str(who): max(message["sequence"] for message in messages) for who, messages in had.items()}

    def compare(what: str, listed: Counter[tuple[str, ...]], messages: list[Message], *fields: str) -> None:
        heard = Counter(tuple(str(message[field]) for field in fields) for message in messages)
        record.counts[f"lost {what} heard"], record.counts[f"lost {what} listed"] = len(heard), len(listed)
        record.expect(not heard - listed, "loss-unlisted", what, len(heard - listed), list(heard - listed)[:3])
        invented = [row for row in listed - heard if row in heard or int(row[0]) < max(FORK + 1, last_heard.get(row[1], 0) * ("who" in fields))]
        record.expect(not invented, "loss-invented", what, len(invented), invented[:3])

    quotes = [message | {"orderRef": ref, "event": "Accepted"} for message in lost for ref in message.get("results", [])
              if ref > 0 and ref % QUOTE_REFS == message["clientOrderId"]]
    events = rows("order_events", "sequence", "session_id", "order_ref", "event", "quantity")
    compare("events of orders", Counter({row: count for row, count in events.items() if int(row[2]) < QUOTE_REFS}),
            [message for message in lost if message["event"] and message["orderRef"] < QUOTE_REFS], "sequence", "who", "orderRef", "event", "quantity")
    compare("quotes", Counter(row[:4] for row in events.elements() if int(row[2]) > QUOTE_REFS and row[3] == "Accepted"), quotes,
            "sequence", "who", "orderRef", "event")
    compare("fills", rows("fills", "sequence", "session_id", "execution_id", "side", "price", "quantity", "fee"),
            [fill | {"who": fill["orderRef"] and fill["who"]} for fill in lost if fill["is"] == "OrderFilled"],
            "sequence", "who", "executionId", "side", "price", "quantity", "fee")
    # A move between two accounts is one row, for which its credit stands.
    changes = [each for each in lost if each.get("amount") and each["isCopy"] == "No" and (each["cause"] != "SubAccountTransfer" or each["amount"] > 0)]
    compare("transfers", rows("transfers", "sequence", "kind", "amount"),
            [change | {"amount": abs(change["amount"])} for change in changes], "sequence", "cause", "amount")


def check_web(record: Record) -> None:
    """No private stream outlives the timeline, and an orderLinkId has one order on each side of the fork."""
    times: dict[int, list[int]] = defaultdict(list)
    for entry in record.entries["stream"]:
        if "topic" in entry["message"]:
            times[entry["number"]].append(entry["at"])
        elif entry["number"] in times and "closed" in entry["message"]:
            record.counts["web streams closed with {status} '{reason}'".format(**entry["message"]["closed"])] += 1
    record.expect(not any(each[0] < PROMOTED_AT < each[-1] for each in times.values()), "resumed-across-a-loss", "a private stream")
    made = Counter((entry["message"]["serial"], entry["at"] > PROMOTED_AT) for entry in record.entries["answer"]
                   if entry["message"]["verb"] == "create" and entry["message"].get("retCode") == 0)
    record.counts["web orders after the promotion"] = sum(after for _, after in made)
    record.expect(set(made.values()) <= {1}, "entered-twice", made.most_common(1))
    record.expect(not made or any(after for _, after in made) and any(each[-1] > PROMOTED_AT for each in times.values()), "turned-away", "the web API")


def check_web_is_told(record: Record) -> None:
    """Each server that serves a key after the loss has told it, and no ID names two things."""
    answers, streams = ([entry["message"] | {"who": entry["who"]} for entry in record.entries[kind] if entry["at"] > PROMOTED_AT]
                        for kind in ("answer", "stream refused"))
    served = {(answer["who"], answer["server"]) for answer in answers if answer.get("retCode") == 0 and answer["verb"] != "cancel"}
    for what, messages in ("requests", answers), ("streams", streams):
        told = {(message["who"], message["server"]) for message in messages if message.get("retCode") == HISTORY_LOST}
        record.counts[f"keys' {what} told of the loss"] = len(told)
        record.expect(served <= told, "loss-untold", "web", what, served - told)
    meanings: dict[tuple[str, str], set[str]] = defaultdict(set)
    for entry in record.entries["answer"]:
        if order_id := (entry["message"].get("result") or {}).get("orderId"):
            meanings["order", order_id].add(f"order-{entry['message']['serial']}")
    for item in (item for entry in record.entries["stream"] for item in entry["message"].get("data", [])):
        meanings["order", item["orderId"]].add(item.get("orderLinkId"))
        if "execId" in item:
            meanings["fill", item["execId"]].add(f"{item['orderId']} {item['execTime']}")
    ambiguous = [pair for pair in meanings.items() if len(pair[1]) > 1]
    record.expect(not ambiguous, "id-used-twice", len(ambiguous), ambiguous[:3])


def main() -> None:
    clients = Clients(record := Record(DIRECTORY))
    for client in list(clients.before):
        if client != ("trader", FOUNDER, 0):
            check_resumption(record, clients, client)
    check_list(record, clients)
    check_web(record)
    check_web_is_told(record)
    if record.options["web"] == "1":
        check_settled(record, limit=math.inf)  # Nobody promises how soon an operator promotes.
        check_streams_are_back(record)
    record.expect(record.counts["traders that had lost records"], "nothing-lost", "the run proves little")
    record.report("promotion")


if __name__ == "__main__":
    main()
