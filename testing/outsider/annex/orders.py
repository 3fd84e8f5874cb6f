"""Follows every order of the binary clients by its owner's responses alone, record by record, and holds that against the feeds, the queries and the rules."""

from __future__ import annotations

import itertools
from collections import defaultdict
from dataclasses import dataclass

from books import Book, Shown
from codec import Message
from market import BOOKS, TAGGED, account_of
from record import Record
from streams import Streams

QUOTE_REFS, QUOTE_IDS = 10**14, 10**17


@dataclass
class Order:
    session: int
    ref: int
    order_id: int
    book: int
    side: str
    price: int
    open: int
    terms: Message
    trigger: int = 0
    reached_at: int = 0
    partner: int = 0

    def is_reached_by(self, book: Book) -> bool:
        source = book.sources[self.terms["triggerSource"]]
        rises = (self.side == "Buy") == (self.terms["triggerKind"] == "Stop")
        return source > 0 and (source >= self.trigger if rises else source <= self.trigger)


@dataclass
class Protection:
    window_nanos: int = 0
    most_fills: int = 0
    began_at: int = 0
    fills: int = 0
    trip: Message | None = None


class Orders:
    def __init__(self, record: Record, streams: Streams) -> None:
        self.record, self.streams, self.expect = record, streams, record.expect
        self.books = {number: Book(record, number) for number in BOOKS}
        self.open: dict[int, dict[int, Order]] = defaultdict(dict)
        self.timers: dict[int, int] = {}
        self.protections: dict[int, Protection] = defaultdict(Protection)
        self.now = 0
        self.doomed: set[tuple[int, int]] = set()
        self.cancelled_as_partners: set[tuple[int, int]] = set()

    def check(self) -> None:
        answers = [entry["message"] | {"who": entry["who"]} for entry in self.record.entries["orders"]]
        everything = itertools.chain(*self.streams.feeds.values(), *self.streams.responses.values(), answers)
        for sequence, messages in itertools.groupby(sorted(everything, key=lambda each: each["sequence"]), lambda each: each["sequence"]):
            for message in messages:
                self.now = message["time"]
                (self.on_answer if "reports" in message else self.on_response if "clientOrderId" in message else self.on_feed)(message)
            self.end_record(sequence)

    def all_open(self) -> list[Order]:
        return [order for orders in self.open.values() for order in orders.values()]

    def on_feed(self, message: Message) -> None:
        (book := self.books[message["who"]]).apply(message)
        if message["is"] in ("BookTrade", "InstrumentUpdate"):
            for order in self.all_open():
                if order.trigger and order.book == book.number:
                    order.reached_at = 0 if book.status != "Open" else order.reached_at or self.now * order.is_reached_by(book)

    def on_response(self, response: Message) -> None:
        kind, session, request = response["is"], response["who"], self.streams.request_of(response)
        if request["is"] and kind not in ("Rejected", "OrderCancelled") and self.has_timed_out(session):
            self.expect(not self.open[session], "wrong-timer", "orders outlived their timer until", response)
            del self.timers[session]
        if kind.endswith("OrderAccepted"):
            self.on_accepted(response)
        elif kind == "QuoteAccepted":
            self.on_quotes(request, response)
        elif kind == "ProtectionTripped":
            self.protections[account_of(session)].trip = response
            self.record.counts["protections tripped"] += 1
        elif kind == "Done" and request["is"] == "SetProtection":
            self.protections[account_of(session)] = Protection(request["windowMillis"] * 10**6, request["maxFills"])
        elif kind == "Done" and request["is"] == "CancelAfter":
            self.timers[session] = request["millis"] and self.now + request["millis"] * 10**6
        elif "orderRef" in response and kind != "DoneForOrder":
            order = self.open[session].get(response["orderRef"])
            self.expect(order, "ended-order-acted", response)
            if order:
                {"OrderFilled": self.on_filled, "OrderCancelled": self.on_cancelled, "OrderReplaced": self.on_replaced,
                 "StopReplaced": self.on_replaced, "OrderTriggered": self.on_triggered}[kind](order, response)

    def on_accepted(self, outcome: Message) -> None:
        order = Order(outcome["who"], outcome["clientOrderId"], outcome["sequence"], outcome["instrumentId"], outcome["side"], outcome["price"],
                      outcome["quantity"], outcome, outcome.get("triggerPrice", 0), partner=outcome.get("pairedWith", 0))
        self.open[order.session][order.ref] = order
        book, request = self.books[order.book], self.streams.request_of(outcome)
        self.expect(all(outcome[field] == request[field] for field in outcome.keys() & request.keys() - {"is", "at"}), "wrong-terms", outcome, request)
        self.expect(order.price % book.tick == order.trigger % book.tick == 0, "off-the-tick", outcome)
        self.expect(not order.trigger or not order.is_reached_by(book), "wrong-trigger", "accepted though reached:", outcome)
        if partner := self.open[order.session].get(order.partner):
            partner.partner = order.ref

    def on_quotes(self, request: Message, outcome: Message) -> None:
        orders, book = self.open[outcome["who"]], outcome["instrumentId"]
        before = {ref: orders.pop(ref) for ref, order in list(orders.items()) if ref > QUOTE_REFS and order.book == book}
        self.expect(not self.protections[account_of(outcome["who"])].trip, "wrong-protection", "quoted after a trip:", outcome)
        for entry, ref in enumerate(outcome["results"][:request["bids"] + request["asks"]]):
            if ref > 0:
                order_id = before[ref].order_id if ref in before else outcome["sequence"] + (entry + 1) * QUOTE_IDS
                price, quantity = request["entries"][2 * entry:2 * entry + 2]
                orders[ref] = Order(outcome["who"], ref, order_id, book, "Buy" if entry < request["bids"] else "Sell", price, quantity, {})

    def on_triggered(self, order: Order, response: Message) -> None:
        self.expect(order.trigger, "triggered-twice", response)
        self.expect(order.reached_at, "wrong-trigger", "never reached:", order, response)
        self.record.counts["stops released"] += 1
        order.trigger, order.reached_at, order.price, order.open = 0, 0, response["price"], response["quantity"]
        self.end_pair(order, dooms=not response["refusal"])

    def on_replaced(self, order: Order, response: Message) -> None:
        self.expect(not order.reached_at, "wrong-trigger", "replaced though triggered:", response)
        order.price, order.open = response["price"], response["openQuantity"]
        order.trigger = self.streams.request_of(response).get("triggerPrice") or order.trigger

    def on_filled(self, order: Order, fill: Message) -> None:
        self.expect(not order.trigger, "wrong-trigger", "filled while waiting:", fill)
        book = self.books[order.book]
        is_of_an_auction = any(trade["executionId"] == fill["executionId"] for trade in book.uncrossed)
        struck_at = book.closed_at if is_of_an_auction else self.now
        self.expect(not 0 < order.terms.get("expiresAt", 0) < struck_at, "wrong-expiry", fill)
        self.expect(not 0 < self.timers.get(order.session, 0) < struck_at, "wrong-timer", fill)
        is_within_limit = fill["price"] <= order.price if order.side == "Buy" else fill["price"] >= order.price
        self.expect(is_within_limit and fill["openQuantity"] == order.open - fill["quantity"], "wrong-terms", order, fill)
        if order.ref > QUOTE_REFS and not is_of_an_auction:
            self.count_against_protection(fill)
        self.end_pair(order, dooms=True)
        order.open = fill["openQuantity"]
        if not order.open:
            del self.open[order.session][order.ref]

    def count_against_protection(self, fill: Message) -> None:
        """Within one record, only one session's responses have a known order."""
        protection = self.protections[account_of(fill["who"])]
        trip = protection.trip
        self.expect(not trip or trip["sequence"] == fill["sequence"] and trip["who"] != fill["who"], "wrong-protection", fill, "after", trip)
        if self.now - protection.began_at > protection.window_nanos:
            protection.began_at, protection.fills = self.now, 0
        protection.fills += 1

    def on_cancelled(self, order: Order, response: Message) -> None:
        reason = response["reason"]
        self.record.counts[f"cancelled as {reason}"] += 1
        self.expect(response["quantity"] == order.open, "wrong-terms", order, response)
        self.expect(reason != "Expired" or self.has_expired(order), "wrong-expiry", response)
        self.expect(reason != "TimerExpired" or self.has_timed_out(order.session), "wrong-timer", response)
        if reason == "PairedOrder":
            self.cancelled_as_partners.add((order.session, order.ref))
        else:
            self.end_pair(order, dooms=reason == "Requested")
        del self.open[order.session][order.ref]

    def end_pair(self, order: Order, dooms: bool) -> None:
        if order.partner and dooms:
            self.doomed.add((order.session, order.partner))
        if partner := self.open[order.session].get(order.partner):
            partner.partner = 0
        order.partner = 0

    def has_expired(self, order: Order) -> bool:
        return 0 < order.terms.get("expiresAt", 0) < self.now

    def has_timed_out(self, session: int) -> bool:
        return 0 < self.timers.get(session, 0) < self.now

    def on_answer(self, answer: Message) -> None:
        ours = sorted((order.session, order.ref, order.order_id, order.book, order.side, order.price, order.open, order.trigger, order.terms.get("tag", ""))
                      for order in self.all_open() if account_of(order.session) == account_of(answer["who"]))
        told = sorted((*map(report.get, ("sessionId", "orderRef", "orderId", "instrumentId", "side", "price", "openQuantity")),
                       report["triggerPrice"] * (report["status"] == "Waiting"), report["tag"]) for report in answer["reports"])
        self.expect(ours == told, "wrong-answer", "the open orders at", answer["sequence"], "differ in", {*ours} ^ {*told})
        self.record.counts["lists of open orders"] += 1

    def end_record(self, sequence: int) -> None:
        self.expect(self.doomed == self.cancelled_as_partners, "wrong-pair", "at", sequence, self.doomed ^ self.cancelled_as_partners)
        self.doomed, self.cancelled_as_partners = set(), set()
        for account, protection in self.protections.items():
            self.expect(bool(protection.trip) == (0 < protection.most_fills <= protection.fills), "wrong-protection", "at", sequence, account, protection)
        resting: dict[int, dict[int, Shown]] = defaultdict(dict)
        for order in self.all_open():
            if not order.trigger:
                resting[order.book][order.order_id] = Shown(order.side, order.price, order.open)
            for due, check in self.dues(order):
                if due and self.record.is_late(due, self.now):
                    self.expect(False, check, "still open at", sequence, self.record.where(self.now), order)
        for number, book in self.books.items():
            if number != TAGGED and resting[number] != book.orders:
                self.expect(False, "book-differs", "at", sequence, "owners and feed differ in", resting[number].items() ^ book.orders.items())
            self.expect(book.status != "Open" or not book.is_crossed(), "wrong-auction", "book", number, "is open and crossed at", sequence)

    def dues(self, order: Order) -> tuple[tuple[int, str], ...]:
        trip = self.protections[account_of(order.session)].trip if order.ref > QUOTE_REFS else None
        return ((order.reached_at, "stop-missed"), (order.terms.get("expiresAt", 0), "wrong-expiry"), (self.timers.get(order.session, 0), "wrong-timer"),
                (trip["time"] if trip else 0, "wrong-protection"))
