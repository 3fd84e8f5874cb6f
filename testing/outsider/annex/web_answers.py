"""Holds the web API's answers and private streams against what the public feed shows of those orders."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from decimal import Decimal

from codec import Message
from market import SECOND, WEB_ACCOUNTS
from once import Change, Once
from record import Record

DUPLICATE, UNKNOWN, TOO_MANY, HISTORY_LOST = 110_072, 170_007, 10_006, 10_016
# A copy may be lost with its server or a front end, and its outcome is then unknown for 5 s.
SETTLING, SERVERS = 10 * SECOND, 2
ANSWERS_TO_A_REPLAY = 10_002, DUPLICATE, UNKNOWN, TOO_MANY, HISTORY_LOST
CHANGES = {"create": "entered", "amend": "replaced", "cancel": "cancelled"}
RETRIED_BY_CCXT_USERS = ("RequestTimeout", "NetworkError", "ExchangeNotAvailable", "RateLimitExceeded", "InvalidNonce")


def is_definite(answer: Message) -> bool:
    code = answer.get("retCode", UNKNOWN)
    return bool(code == 0 or 110_000 < code != UNKNOWN)


def check_settled(record: Record, limit: float = SETTLING) -> None:
    """A client sends each request until it has a definite answer. A prompt 503 is neither late nor wrong, but it cannot be all that there is."""
    copies: dict[tuple[str, int], list[Message]] = defaultdict(list)
    for entry in record.entries["answer"]:
        if entry["message"]["verb"] in CHANGES:
            copies[entry["message"]["verb"], entry["message"]["serial"]].append(entry)
    for request, entries in copies.items():
        sent, settled = min(entry["message"]["sent"] for entry in entries), [entry["at"] for entry in entries if is_definite(entry["message"])]
        record.expect(settled, "web-unanswered", request, record.where(sent), "had", len(entries), "answers, such as", entries[-1])
        if settled and record.is_late(sent, min(settled), limit):
            record.expect(False, "web-unsettled", request, "for", (min(settled) - sent) // 10**6, "ms,", record.where(sent), entries[0])


def check_streams_are_back(record: Record) -> None:
    """Every fault has been mended when the clients leave, so each account has its private stream at both servers."""
    last = {(entry["who"], entry["number"]): entry["message"] for entry in record.entries["stream"]}
    for account in WEB_ACCOUNTS:
        count = sum(who == account and "closed" not in message for (who, _), message in last.items())
        record.expect(count == SERVERS, "stream-lost", "account", account, "ended with", count, "private streams")


def integer(decimal: str) -> int:
    return int(Decimal(decimal) * 100)


def serial_of(item: Message) -> int:
    return int(item.get("orderLinkId", "").removeprefix("order-") or 0)


def state_of(change: Change) -> tuple[int, str, int]:
    status = "Cancelled" if change.what == "cancelled" else "Filled" if change.ends_it() else "PartiallyFilled" if change.filled else "New"
    return change.serial, status, change.filled


def told_state(order: Message) -> tuple[int, str, int]:
    return serial_of(order), order["orderStatus"].replace("PartiallyFilledCanceled", "Cancelled"), integer(order["cumExecQty"])


class WebAnswers:
    def __init__(self, record: Record, once: Once) -> None:
        self.record, self.once = record, once
        self.owners: dict[int, int] = {}
        self.order_ids: dict[int, str] = {}
        self.told: dict[tuple[int, int], list[tuple[int, str]]] = defaultdict(list)

    def check(self) -> None:
        for entry in self.record.entries["answer"]:
            answer = entry["message"] | {"at": entry["at"], "when": self.record.where(entry["message"]["sent"])}
            self.owners[answer["serial"]] = entry["who"]
            self.record.counts[f"web {answer['verb']} {answer.get('retCode', answer.get('status', 'unanswered'))}"] += 1
            is_late = self.record.is_late(answer["sent"], answer["at"]) and not self.record.touches(f"web-{answer['server']}", answer["sent"], answer["at"])
            self.record.expect(not is_late, "web-late", (answer["at"] - answer["sent"]) // 10**6, "ms", answer)
            (self.on_read if answer["verb"] == "realtime" else self.on_outcome)(answer)
        for entry in self.record.entries["answer"] + self.record.entries["stream refused"]:
            self.record.expect(entry["message"].get("retCode") != HISTORY_LOST or self.record.may_give_up_records, "loss-invented", entry)
        for entry in self.record.entries["replay"]:
            self.record.counts["web replays"] += 1
            did_nothing = entry["message"].get("retCode", UNKNOWN) in ANSWERS_TO_A_REPLAY or self.repeats_a_rejection(entry["message"])
            self.record.expect(did_nothing, "replay-acted", self.record.where(entry["at"]), entry)
        connections: dict[int, list[Message]] = defaultdict(list)
        for entry in self.record.entries["stream"]:
            connections[entry["number"]].append(entry)
        for entries in connections.values():
            if entries[0]["message"].get("op") == "subscribe":
                self.check_stream(entries)
        if self.record.options.get("web") == "1":
            self.record.expect(self.record.counts["web create 0"], "never-tried", "an order by the web API")
            check_settled(self.record)
            check_streams_are_back(self.record)

    def repeats_a_rejection(self, replay: Message) -> bool:
        """Every copy of an order that was rejected gets that rejection, and the feed must show that none was carried out."""
        is_repeat = replay["verb"] == "create" and replay["first"] and replay.get("retCode") == replay["first"]
        self.record.counts["web replays of a rejection"] += bool(is_repeat)
        return bool(is_repeat) and replay["serial"] not in self.once.lives

    def on_outcome(self, answer: Message) -> None:
        serial, code, creates = answer["serial"], answer.get("retCode", UNKNOWN), answer["verb"] == "create"
        life = self.once.lives.get(serial, [])
        if code in (0, DUPLICATE):
            self.once.note(serial, CHANGES[answer["verb"]], answer)
            self.told[answer["server"], serial].append((answer["at"], CHANGES[answer["verb"]]))
            self.record.expect(self.order_ids.setdefault(serial, answer["result"]["orderId"]) == answer["result"]["orderId"], "entered-twice", answer)
        elif code == UNKNOWN and answer.get("status") != 503:
            self.record.expect(answer.get("thrown", "NetworkError") in RETRIED_BY_CCXT_USERS, "false-rejection", answer)
            self.once.note(serial, "unknown" if creates else "refused", answer)
        else:
            self.once.note(serial, "refused", answer)
            self.record.expect(not (creates and is_definite(answer) and life), "rejected-executed", answer, life)
            if is_definite(answer) and life and life[0].message["at"] < answer["sent"]:
                had_ended = life[-1].ends_it() and life[-1].message["time"] < answer["at"]
                self.record.expect(had_ended and not creates, "false-rejection", answer, life)

    def on_read(self, answer: Message) -> None:
        """It shows a state that the order has had, and none from before what the same server had told."""
        if answer.get("retCode") == 0:
            life = self.once.lives.get(answer["serial"], [])
            known = {what for at, what in self.told[answer["server"], answer["serial"]] if at < answer["sent"]}
            possible = [[state_of(change)] for place, change in enumerate(life, 1) if known <= {each.what for each in life[:place]}] + [[]] * (not known)
            self.record.expect(list(map(told_state, answer["result"]["list"])) in possible, "wrong-read", answer, life)

    def check_stream(self, entries: list[Message]) -> None:
        changes = [change for change in self.once.changes if self.owners.get(change.serial) == entries[0]["who"]]
        fills = [change for change in changes if change.what == "traded"]
        orders, executions = ([(entry["at"], item) for entry in entries if entry["message"].get("topic") == topic for item in entry["message"]["data"]]
                              for topic in ("order", "execution"))
        self.check_topic(entries, changes, list(map(state_of, changes)), [(at, told_state(order)) for at, order in orders])
        self.check_topic(entries, fills, [(fill.serial, fill.message["price"], fill.message["quantity"], fill.message["time"] // 10**6) for fill in fills],
                         [(at, (serial_of(fill), integer(fill["execPrice"]), integer(fill["execQty"]), int(fill["execTime"]))) for at, fill in executions])
        self.record.counts["web streams' items"] += len(orders) + len(executions)
        self.record.counts[f"web streams ended by {entries[-1]['message'].get('closed', {}).get('status', 'nothing')}"] += 1

    def check_topic(self, entries: list[Message], changes: list[Change], truth: Sequence[object], told: Sequence[tuple[int, object]]) -> None:
        """It is an unbroken run of the truth, from no later than the subscription. Unless the stream was closed, it goes to the end."""
        latest_start = sum(change.message["time"] <= entries[0]["at"] for change in changes)
        items, name = [item for _, item in told], f"stream {entries[0]['number']} of account {entries[0]['who']}"

        def matching(start: int) -> int:
            return next((count for count, item in enumerate(items) if start + count >= len(truth) or truth[start + count] != item), len(items))

        start = max(range(latest_start, -1, -1), key=matching)
        end = start + (count := matching(start))
        is_right, is_whole = count == len(items), end == len(truth) or "closed" in entries[-1]["message"]
        self.record.expect(is_right and is_whole, "stream-short" if is_right else "stream-gap", name, "after", count, "items,",
                           self.record.where(told[count - 1][0] if count else entries[0]["at"]), "has", items[count:count + 4], "for", truth[end:end + 4])
        for change, (at, _) in zip(changes[start:end], told):
            due = max(change.message["time"], entries[0]["at"])
            if self.record.is_late(due, at) and not self.record.touches("web-", due, at):
                self.record.expect(False, "stream-late", name, (at - due) // 10**6, "ms", self.record.where(due))
