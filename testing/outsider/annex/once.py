"""One order for one tag, orderLinkId or ClOrdID. Each buys a quantity of its own, so the public feed shows what became of it, whatever its owner was told."""

from __future__ import annotations

from collections import defaultdict
from typing import NamedTuple

from codec import Message
from market import SERIAL_STEP, TAGGED, TAGGERS
from record import Record
from streams import Streams


class Change(NamedTuple):
    """An order was `entered`, `traded`, `replaced` or `cancelled`. The message is the feed's."""
    serial: int
    order_id: int
    what: str
    filled: int
    message: Message

    def ends_it(self) -> bool:
        return self.what == "cancelled" or self.filled == self.serial * SERIAL_STEP


class Once:
    def __init__(self, record: Record, streams: Streams) -> None:
        self.record, self.streams = record, streams
        self.changes: list[Change] = []
        self.lives: dict[int, list[Change]] = {}
        self.claims: dict[int, list[tuple[str, object]]] = defaultdict(list)
        latest: dict[int, Change] = {}
        for message, following in zip(streams.feeds[TAGGED], [*streams.feeds[TAGGED][1:], {}]):
            takes = message["is"] == "BookTrade" and message["side"] == "Sell"
            if not takes and message.get("side") != "Buy":
                continue
            order_id = message["sequence"] if takes else message["orderId"]
            if order_id not in latest:
                latest[order_id] = self.add(Change(message["quantity"] // SERIAL_STEP, order_id, "entered", 0, message))
            last = latest[order_id]
            if message["is"] == "BookTrade":
                latest[order_id] = self.add(last._replace(what="traded", filled=last.filled + message["quantity"], message=message))
            elif message["is"] == "BookOrderReduced":
                latest[order_id] = self.add(last._replace(what="replaced" if following.get("orderId") == order_id else "cancelled", message=message))

    def add(self, change: Change) -> Change:
        life = self.lives.setdefault(change.serial, [])
        if life and change.what == "entered":
            self.record.expect(False, "entered-twice", self.record.where(change.message["time"]), life[0], change)
        life.append(change)
        self.changes.append(change)
        return change

    def note(self, serial: int, claim: str, evidence: object, order_id: int = 0) -> None:
        """A client was told of a change, that this attempt was `refused`, or that its outcome is `unknown`."""
        self.claims[serial].append((claim, evidence))
        if claim not in ("refused", "unknown"):
            is_true = any(change.what == claim and order_id in (0, change.order_id) for change in self.lives.get(serial, []))
            self.record.expect(is_true, "lost-order" if claim == "entered" else f"not-{claim}", evidence)

    def note_binary_clients(self) -> None:
        for outcome in (response for session in TAGGERS for response in self.streams.responses[session] if response["clientOrderId"]):
            request = self.streams.request_of(outcome)
            serial = int(request["tag"].removeprefix("order-"))
            if request["is"] == "CancelAccountOrder":
                if outcome["is"] != "Rejected":
                    self.note(serial, "cancelled", outcome)
            elif outcome["is"] != "Rejected" or outcome["reason"] == "DuplicateTag":
                self.note(serial, "entered", outcome, outcome.get("detail") or outcome["sequence"])
            else:
                self.note(serial, "refused", outcome)

    def check(self) -> None:
        self.record.counts["named orders entered"] = len(self.lives)
        for serial, life in self.lives.items():
            check = "rejected-executed" if self.claims[serial] else "executed-untold"
            self.record.expect(any(claim in ("entered", "unknown") for claim, _ in self.claims[serial]), check, life[0], self.claims[serial])
