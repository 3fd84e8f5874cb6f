"""Follows the customers' perpetuals by their own responses, and holds them against the rules for leverage, isolation, position limits and the backstop."""

from __future__ import annotations

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass

from attached import SIGNS, Attached
from codec import Message
from customers_market import FUND, INITIAL_BPS, MAINTENANCE_BPS, MULTIPLIER, PERPETUALS, SPECULATORS
from market import MARGIN, MID
from record import Record
from streams import Streams

CROSS_POOL = 0
HIGHEST_PRICE = MID + 700  # As customers.py swings and jumps.
REASONS_OF_A_CHOICE = "", "InvalidLeverage", "PositionOpen", "StaleIndex", "InsufficientMargin"


@dataclass
class Choice:
    is_isolated: bool = False
    leverage: int = 0
    limit: int = -1


class Pools:
    """What an account's last answer showed, and what its responses since then allow."""

    def __init__(self) -> None:
        self.least_cross: int | None = None
        self.untouched_margins: dict[int, int] = {}


class Positions:
    def __init__(self, record: Record, streams: Streams) -> None:
        self.record, self.streams, self.expect, self.counts = record, streams, record.expect, record.counts
        self.orders = Attached(record, streams)
        self.choices: dict[tuple[int, int], Choice] = defaultdict(Choice)
        self.pools: dict[int, Pools] = defaultdict(Pools)
        self.backstop: Counter[int] = Counter()
        self.filled_since_a_top_up: set[tuple[int, int]] = set()

    def check(self) -> None:
        answers = [entry["message"] | {"who": entry["who"]} for entry in self.record.entries["account"]]
        everything = itertools.chain(*(self.streams.feeds[book] for book in PERPETUALS), *self.streams.responses.values(), answers)
        for _, group in itertools.groupby(sorted(everything, key=lambda each: each["sequence"]), lambda each: each["sequence"]):
            messages = list(group)
            liquidated = {(each["who"], self.pool_of(each["who"], each["instrumentId"])) for each in messages if each["is"] == "Liquidated"}
            for message in messages:
                if "reports" in message:
                    self.on_answer(message)
                elif "clientOrderId" in message:
                    self.on_response(message, self.streams.request_of(message), liquidated)
                    self.orders.on_response(message)
                elif message["is"] == "InstrumentUpdate":
                    self.orders.on_update(message)
            self.orders.end_record(messages[0])

    def pool_of(self, account: int, book: int) -> int:
        return book if self.choices[account, book].is_isolated else CROSS_POOL

    def on_response(self, response: Message, request: Message, liquidated: set[tuple[int, int]]) -> None:
        account, kind = response["who"], response["is"]
        reason = response["reason"] if kind == "Rejected" else ""
        order = self.orders.open[account].get(response.get("orderRef", 0))
        if request["is"] == "SetLeverage" and account in SPECULATORS:
            self.on_choice(account, request, reason)
        elif request["is"] == "SetPositionLimit" and not reason:
            self.choices[request["accountId"], request["instrumentId"]].limit = request["maxQuantity"]
        elif request["is"] in ("SetBackstop", "SetFundCap") and not reason:
            self.backstop[request["accountId"]] = request.get("maxNotional", 10**18)
        elif request["is"] == "Withdraw" and self.backstop[FUND]:
            self.expect(reason, "fund-withdrawn", request, response)
        elif "side" in request and account in SPECULATORS and "reduceOnly" not in request:
            self.on_plain_order(account, request, reason)
        elif kind == "OrderFilled" and response["instrumentId"] in PERPETUALS:
            self.book(account, response["instrumentId"], response["proceeds"] - response["funding"] - response["fee"])
            self.filled_since_a_top_up.add((account, response["instrumentId"]))
            if response["liquidity"] == "Takeover" and (account, self.pool_of(account, response["instrumentId"])) not in liquidated:
                self.on_takeover(account, response)
        elif kind == "Liquidated":
            self.book(account, response["instrumentId"], response["insurancePaid"] - response["penalty"])
            pool = "isolated" if self.pool_of(account, response["instrumentId"]) else "cross"
            self.counts[f"{pool} liquidations{' that cost the fund' * (response['insurancePaid'] > 0)}"] += 1
        elif kind == "BalanceChanged" and response["cause"] == "Deposit":
            self.book(account, CROSS_POOL, response["amount"])
        elif kind == "OrderCancelled" and response["reason"] == "Liquidation" and order:
            self.expect((account, self.pool_of(account, order.book)) in liquidated, "wrong-isolation", "a liquidation of another pool cancelled", order)
        self.pools[account].untouched_margins.pop(order.book if order else response.get("instrumentId", 0), None)

    def book(self, account: int, book: int, amount: int) -> None:
        pools = self.pools[account]
        if pools.least_cross is not None and self.pool_of(account, book) == CROSS_POOL:
            pools.least_cross += amount

    def on_choice(self, account: int, request: Message, reason: str) -> None:
        book, mode, leverage = request["instrumentId"], request["marginMode"], request["leverage"]
        choice = self.choices[account, book]
        changes_mode = mode != "Unchanged" and choice.is_isolated != (mode == "Isolated")
        is_in_use = self.orders.sizes[account, book] or self.orders.on(account, book)
        due = "InvalidLeverage" if leverage and not 100 <= leverage <= 10**6 // INITIAL_BPS else "PositionOpen" if changes_mode and is_in_use else ""
        if reason in REASONS_OF_A_CHOICE:
            self.expect(reason == due if due else reason not in ("InvalidLeverage", "PositionOpen"), "wrong-leverage", request, reason, "but due:", due)
        if not reason:
            choice.is_isolated ^= changes_mode
            choice.leverage = leverage or choice.leverage
            self.pools[account] = Pools()

    def on_plain_order(self, account: int, request: Message, reason: str) -> None:
        book, side, quantity = request["instrumentId"], request["side"], request["quantity"]
        plain = sum(order.open for order in self.orders.on(account, book) if order.side == side and not order.is_stop)
        is_closing = plain + quantity <= -SIGNS[side] * self.orders.sizes[account, book]
        is_beyond = not is_closing and 0 <= self.choices[account, book].limit < self.reach(account, book, side) + quantity
        if reason in ("", "PositionLimit"):
            self.expect(bool(reason) == is_beyond, "wrong-position-limit", request, reason, self.choices[account, book], self.orders.sizes[account, book])
        if not reason and not is_closing and self.pool_of(account, book):
            self.pools[account].least_cross = None
            self.filled_since_a_top_up.discard((account, book))

    def reach(self, account: int, book: int, side: str) -> int:
        resting = sum(order.open for order in self.orders.on(account, book) if order.side == side and not order.trigger)
        return resting + max(0, SIGNS[side] * self.orders.sizes[account, book])

    def most_unreserved(self, account: int, book: int) -> int:
        """Both margins of an isolated pool count what its reserve lacks of the maintenance margin of its opening orders.

        No answer shows that reserve. Each opening order fills it, and here only a fill can lower it."""
        if (account, book) not in self.filled_since_a_top_up:
            return 0
        size = self.orders.sizes[account, book]
        opening = max(sum(order.open for order in self.orders.on(account, book) if order.side == side and not order.is_stop) - max(0, -sign * size)
                      for side, sign in SIGNS.items())
        return opening * HIGHEST_PRICE * MULTIPLIER * MAINTENANCE_BPS // 10_000

    def on_takeover(self, account: int, fill: Message) -> None:
        book, mark = fill["instrumentId"], self.orders.marks[fill["instrumentId"]]
        self.counts[f"takeovers by {'the fund' if account == FUND else 'a firm'}"] += 1
        notional = (self.reach(account, book, fill["side"]) + fill["quantity"]) * mark * MULTIPLIER
        discount = SIGNS[fill["side"]] * (mark - fill["price"])
        is_right = notional <= self.backstop[account] and 0 <= discount * 10_000 <= mark * MAINTENANCE_BPS // 5 + 9_999 and not fill["fee"]
        self.expect(is_right, "wrong-takeover", fill, "at the mark", mark, "with a limit of", self.backstop[account])

    def on_answer(self, answer: Message) -> None:
        account, reports = answer["who"], answer["reports"]
        told = {each["instrumentId"]: each for each in reports if each["is"] == "LeverageReport" and each["instrumentId"] and each["marginMode"] == "Isolated"}
        due: dict[int, tuple[int, int]] = {CROSS_POOL: (0, 0)}
        for book in PERPETUALS:
            choice, pool = self.choices[account, book], self.pool_of(account, book)
            exposure = abs(self.orders.sizes[account, book]) if pool else max(self.reach(account, book, side) for side in SIGNS)
            value = exposure * self.orders.marks[book] * MULTIPLIER
            rate = max(INITIAL_BPS, choice.leverage and -(-10**6 // choice.leverage))
            initial, maintenance = due.get(pool, (0, 0))
            due[pool] = initial - (-value * rate // 10_000), maintenance - (-value * MAINTENANCE_BPS // 10_000)
            if pool in told and 0 < (unreserved := told[pool]["maintenanceMargin"] - due[pool][1]) <= self.most_unreserved(account, book):
                self.counts["answers with orders that lack their reserve"] += 1
                due[pool] = due[pool][0] + unreserved, due[pool][1] + unreserved
        figures = {pool: (each["initialMargin"], each["maintenanceMargin"]) for pool, each in (told | {CROSS_POOL: reports[0]}).items()}
        self.expect(figures == due, "wrong-margin", answer, "but due:", due)

        margins, pools = {book: each["margin"] for book, each in told.items()}, self.pools[account]
        cross = sum(each["balance"] for each in reports if each["is"] == "BalanceReport" and each["assetId"] == MARGIN) - sum(margins.values())
        self.expect(pools.least_cross is None or cross >= pools.least_cross, "wrong-isolation", "the cross pool has less than", pools.least_cross, "in", answer)
        self.expect(pools.untouched_margins.items() <= margins.items(), "wrong-isolation", "the margins were", pools.untouched_margins, "before", answer)
        self.counts["answers with an isolated margin"] += any(margins.values())
        pools.least_cross, pools.untouched_margins = cross, margins
