"""Follows the customers' orders on perpetuals, and holds their attached and trailing stops against docs/stops.md. Every stop goes by the mark."""

from __future__ import annotations

from collections import Counter, defaultdict
from dataclasses import dataclass

from codec import Message
from customers_market import PERPETUALS
from market import MID
from record import Record
from streams import Streams

SIGNS = {"Buy": 1, "Sell": -1}


@dataclass
class Order:
    """A stop is `unclaimed`, `dormant`, `armed` or `released`, and a parent has `opened` or not yet. An order has `ended` once it must be cancelled."""
    book: int
    side: str
    open: int
    kind: str
    trigger: int
    state: str
    parent: int = 0
    peak: int = 0
    reached_at: int = 0
    has_lost_a_stop: bool = False

    @property
    def is_stop(self) -> bool:
        return self.kind != "None"

    def is_reached_by(self, mark: int) -> bool:
        if self.kind == "Trailing":
            return SIGNS[self.side] * (mark - self.peak) >= self.trigger
        return (1 if self.kind == "Stop" else -1) * SIGNS[self.side] * (mark - self.trigger) >= 0


class Attached:
    def __init__(self, record: Record, streams: Streams) -> None:
        self.record, self.streams, self.expect, self.counts = record, streams, record.expect, record.counts
        self.open: dict[int, dict[int, Order]] = defaultdict(dict)
        self.sizes: Counter[tuple[int, int]] = Counter()
        self.marks, self.is_open = dict.fromkeys(PERPETUALS, MID), dict.fromkeys(PERPETUALS, True)

    def on(self, account: int, book: int) -> list[Order]:
        return [order for order in self.open[account].values() if order.book == book]

    def on_update(self, update: Message) -> None:
        book = update["instrumentId"]
        self.marks[book], self.is_open[book] = update["markPrice"], update["status"] == "Open"
        for account in self.open:
            for order in self.on(account, book):
                order.peak = (min if order.side == "Buy" else max)(order.peak, self.marks[book])
                self.look_at(order, update["time"])

    def look_at(self, order: Order, now: int) -> None:
        if order.state == "armed":
            order.reached_at = self.is_open[order.book] and (order.reached_at or now * order.is_reached_by(self.marks[order.book]))

    def on_response(self, response: Message) -> None:
        account, kind = response["who"], response["is"]
        if kind.endswith("OrderAccepted") and response["instrumentId"] in PERPETUALS:
            self.on_accepted(account, response)
        if kind == "LoggedIn" or response["clientOrderId"] and response.get("attachTo") != "Order":
            for order in self.open[account].values():
                order.state = "ended" if order.state == "unclaimed" else order.state
        if kind == "OrderFilled" and response["instrumentId"] in PERPETUALS:
            self.on_filled(account, response)
        elif (ref := response.get("orderRef", 0)) in self.open[account]:
            if kind == "OrderTriggered":
                self.on_triggered(account, self.open[account][ref], response)
            elif kind == "OrderReplaced":
                self.open[account][ref].open = response["openQuantity"]
            elif kind == "OrderCancelled":
                self.on_cancelled(account, ref, response)

    def on_accepted(self, account: int, outcome: Message) -> None:
        book, ref = outcome["instrumentId"], outcome["clientOrderId"]
        state = {"Order": "unclaimed", "Position": "armed"}.get(outcome.get("attachTo", ""), "")
        stops = [order for order in self.open[account].values() if order.state == "unclaimed"]
        if count := self.streams.request_of(outcome).get("attachedStops"):
            self.expect(len(stops) == count, "order-without-its-stops", outcome, stops)
            for stop in stops:
                stop.state, stop.parent = "dormant", ref
        self.open[account][ref] = Order(book, outcome["side"], outcome["quantity"], outcome.get("triggerKind", "None"), outcome.get("triggerPrice", 0),
                                        state, peak=self.marks[book])

    def on_triggered(self, account: int, order: Order, response: Message) -> None:
        self.counts[f"released as {order.kind}"] += 1
        self.expect(order.state == "armed", "stop-on-another-position", order, response)
        self.expect(order.reached_at, "wrong-trigger", order, response, "at the mark", self.marks[order.book])
        fitted = min(order.open, abs(self.sizes[account, order.book]))
        self.expect(response["quantity"] == fitted and response["refusal"] not in ("WouldNotReduce", "TooManyOpenOrders"), "stop-blocked", order, response)
        self.expect(order.parent not in self.open[account], "stop-outlived", "a parent was open at", response)
        order.state, order.trigger, order.reached_at, order.open = "released", 0, 0, response["quantity"]

    def on_filled(self, account: int, fill: Message) -> None:
        book, ref = fill["instrumentId"], fill["orderRef"]
        self.sizes[account, book] += SIGNS[fill["side"]] * fill["quantity"]
        size, filled = self.sizes[account, book], self.open[account].get(ref)
        for order in self.on(account, book):
            if filled and order.parent == ref and order.state == "dormant" and size * SIGNS[filled.side] > 0:
                order.state, filled.state = "armed", "opened"
                self.look_at(order, fill["time"])
            elif order.state == "armed" and size * SIGNS[order.side] >= 0:
                order.state, order.reached_at = "ended", 0
        for order in self.on(account, book):
            if order.state == "opened" and size * SIGNS[order.side] <= 0:
                order.state = "ended"
        if filled:
            filled.open = fill["openQuantity"]
            if not filled.open:
                self.remove(account, ref)

    def on_cancelled(self, account: int, ref: int, response: Message) -> None:
        """A parent is cancelled just before its stop is released, and does not outlive a stop that the venue has taken away."""
        order, reason = self.open[account][ref], response["reason"]
        self.counts[f"cancelled as {reason}"] += 1
        self.expect(reason not in ("ParentEnded", "PositionClosed") or order.state == "ended", "stop-dropped", order, response)
        is_protected_no_more = order.has_lost_a_stop or any(stop.parent == ref and stop.reached_at for stop in self.open[account].values())
        self.expect(reason != "PairedOrder" or is_protected_no_more, "stop-dropped", response)
        if order.state in ("dormant", "armed") and reason != "Requested" and order.parent in self.open[account]:
            self.open[account][order.parent].has_lost_a_stop = True
        self.remove(account, ref)

    def remove(self, account: int, ref: int) -> None:
        del self.open[account][ref]
        for order in self.open[account].values():
            if order.parent == ref and order.state == "dormant":
                order.state = "ended"

    def end_record(self, message: Message) -> None:
        for account, orders in self.open.items():
            for order in orders.values():
                if order.state == "ended" or order.has_lost_a_stop:
                    self.expect(False, "stop-outlived", account, order, "at", message["sequence"])
                if order.reached_at and self.record.is_late(order.reached_at, message["time"]):
                    self.expect(False, "stop-missed", account, order, self.record.where(message["time"]))
