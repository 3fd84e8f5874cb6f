#!/usr/bin/env python3
"""model.py [STEPS]: tries every short history of one account in one batch, under checking-ahead.md and under rules that lack one clause.

There is one perpetual, with no fees and no tiers. Others may fill any resting order at any step, and any part of an incoming one at its limit.
A state is the account, its projection and its pending records, so this is also a sketch of the change to the reference model.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

INITIAL, MAINTENANCE, SLACK = 20, 10, 1  # The first two are for one unit of exposure.
BUY, SELL = 1, -1


class Order(NamedTuple):
    name: int
    side: int
    open: int
    hold: int  # For each unit: how much worse than its reserved mark its price is.
    reduce_only: bool = False
    rests: bool = True
    filled: int = 0
    passed: int = 0  # For each unit: how far the mark has passed its reserved mark. No hold covers this.


class Account(NamedTuple):
    worth: int  # The balance and the unrealised profit.
    size: int
    orders: tuple[Order, ...]

    def quantity(self, side: int, reduce_only: bool | None = None) -> int:
        return sum(order.open for order in self.orders if order.side == side and reduce_only in (None, order.reduce_only))

    def opposite(self, side: int) -> int:
        return max(0, -side * self.size)

    def exposure(self) -> int:
        return max(self.quantity(side) + max(0, side * self.size) for side in (BUY, SELL))

    def equity(self) -> int:
        return self.worth - sum(order.open * order.hold for order in self.orders)

    def above(self, rate: int) -> int:
        exposure = self.exposure()
        return self.equity() - exposure * rate - (SLACK if exposure else 0)

    def find(self, name: int) -> Order | None:
        return next((order for order in self.orders if order.name == name), None)

    def without(self, name: int) -> Account:
        return self._replace(orders=tuple(order for order in self.orders if order.name != name))

    def having(self, order: Order) -> Account:
        return self._replace(orders=tuple(sorted((*self.orders, order)))) if order.open else self


class State(NamedTuple):
    account: Account
    projection: Account
    pending: bool = False
    changed: frozenset[int] = frozenset()  # The orders that have a pending replace or cancel.
    uncovered: int = 0  # What passed orders have lost since the projection was taken.


class Broken(Exception):
    pass


def risk(account: Account, order: Order) -> int:
    """The case of risk check 3 by which the order passes, or 0."""
    side, hold = order.side, order.open * order.hold
    if order.reduce_only and order.open + (account.quantity(side) if order.rests else 0) > account.opposite(side):
        return 0
    closing = account.quantity(side, False) + order.open <= account.opposite(side)
    if (account.above(INITIAL) - hold if closing else account.having(order).above(INITIAL)) >= SLACK:
        return 1
    healthy = account.above(MAINTENANCE)
    if closing and hold <= order.open * MAINTENANCE and healthy >= (hold if order.rests else 0):
        return 2
    budget = min(healthy + order.open * MAINTENANCE, max(0, account.above(INITIAL)) + order.open * INITIAL) - SLACK
    return 3 if closing and not order.rests and healthy >= 0 and hold <= budget else 0


def has_excess(account: Account, order: Order) -> bool:
    side = order.side
    return (order.reduce_only or account.quantity(side, True) > 0) and account.quantity(side) + order.open > account.opposite(side)


def fill(account: Account, order: Order, quantity: int) -> tuple[Account, Order]:
    if order.reduce_only and quantity > account.opposite(order.side):
        raise Broken("a reduce-only order opens a position")
    after = account._replace(worth=account.worth - quantity * (order.hold + order.passed), size=account.size + order.side * quantity)
    return after, order._replace(open=order.open - quantity, filled=order.filled + quantity)


def match(account: Account, order: Order) -> Iterator[Account]:
    for quantity in range(order.open + 1):
        after, left = fill(account, order, quantity)
        after = after._replace(worth=after.worth - (SLACK if quantity else 0))
        yield after.having(left) if order.rests else after


def as_matched(account: Account, order: Order, replaces: bool) -> Order | None:
    """A replace gives a total, from which the fills that `account` knows are taken. None stands for an order that has gone."""
    if not replaces:
        return order
    old = account.find(order.name)
    return old and order._replace(open=max(0, order.open - old.filled), filled=old.filled)


def in_place(state: State, request: Order, replaces: bool) -> Iterator[State]:
    """Sections 4 to 7, except that trimming takes whole orders and no way is made."""
    order, account = as_matched(state.account, request, replaces), state.account.without(request.name)
    if order is None or (order.open and not risk(account, order)):
        yield State(state.account, state.account)
        return
    for other in account.orders:
        if other.reduce_only and other.side == order.side and has_excess(account, order):
            account = account.without(other.name)
    for after in match(account, order):
        yield State(after, after)


def request(state: State, asked: Order, replaces: bool, flaw: str) -> Iterator[State]:
    projection = state.projection
    seen = as_matched(projection, asked, replaces)
    if seen is None:
        return
    old = projection.find(asked.name)
    if old and flaw.startswith("replace"):
        projection = projection.without(old.name)
        seen = seen._replace(open=max(seen.open, old.open), hold=max(seen.hold, old.hold))
        if flaw == "replace holds only its new terms":
            seen = seen._replace(hold=asked.hold)
    case = 1 if flaw == "replace that holds no more skips risk" and old and seen[2:4] == old[2:4] else risk(projection, seen)
    excess = has_excess(projection, seen) and not (seen.reduce_only and seen.open > projection.opposite(seen.side)) and flaw != "an excess goes ahead"
    if excess or (state.pending and case != 1) or (replaces and (not case or not seen.open or asked.name in state.changed)):
        yield from in_place(state, asked, replaces)
    elif case:
        slack = 0 if flaw == "the projection holds no slack" else SLACK
        projection = projection.having(seen._replace(name=-1) if replaces else seen)
        changed = state.changed | {asked.name} if replaces else state.changed
        ahead = state._replace(projection=projection._replace(worth=projection.worth - slack), pending=True, changed=changed)
        order, account = as_matched(state.account, asked, replaces), state.account.without(asked.name)
        if order is None:
            yield ahead
            return
        excused = state.uncovered if flaw != "passed orders are not excused" else 0
        if order.open and not risk(account._replace(worth=account.worth + excused), order):
            raise Broken("an order is accepted that the account cannot pay for")
        for after in match(account, order):
            yield ahead._replace(account=after)


def steps(state: State, name: int, flaw: str) -> Iterator[tuple[str, Iterator[State]]]:
    for side, quantity, hold, reduce_only, rests in product((BUY, SELL), (1, 2), (0, 8, 19), (False, True), (False, True)):
        if side == SELL or not (reduce_only or hold == 19):
            order = Order(name, side, quantity, hold, reduce_only, rests)
            yield f"place {order}", request(state, order, False, flaw)
    for old in state.projection.orders:
        if old.rests and old.name >= 0:
            for total, hold in product((1, 2), (0, 8)):
                order = Order(old.name, old.side, total, hold, old.reduce_only)
                yield f"replace by {order}", request(state, order, True, flaw)
            yield f"cancel {old.name}", iter([state._replace(account=state.account.without(old.name), pending=True, changed=state.changed | {old.name})])
    for order in state.account.orders:
        yield f"another account takes a unit of {order.name}", taken(state, order)


def taken(state: State, order: Order) -> Iterator[State]:
    account, left = fill(state.account.without(order.name), order, 1)
    yield state._replace(account=account.having(left), uncovered=state.uncovered + order.passed)


def judge(state: State) -> None:
    if state.account.worth < 0:
        raise Broken("a healthy account becomes bankrupt")
    if state.account.equity() + state.uncovered < state.projection.equity() or state.account.exposure() > state.projection.exposure():
        raise Broken("the projection has reserved too little")


def starts() -> Iterator[Account]:
    resting = [(), (Order(0, BUY, 1, 0, passed=4),), (Order(0, SELL, 2, 8),), (Order(0, SELL, 1, 0, True),)]
    for worth, size, orders in product((21, 32, 42, 43, 62, 80, 120), (0, 1, 2), resting):
        account = Account(worth, size, orders)
        if account.above(MAINTENANCE) >= 0 and account.quantity(SELL, True) <= size:
            yield account


def search(depth: int, flaw: str) -> tuple[int, list[str]]:
    """Breadth first. Returns the number of steps that were judged, and the shortest history that breaks something."""
    level = {State(account, account): (str(account),) for account in starts()}
    judged = 0
    for name in range(1, depth + 1):
        following: dict[State, tuple[str, ...]] = {}
        for state, history in level.items():
            for step, results in steps(state, name, flaw):
                try:
                    for after in results:
                        judged += 1
                        judge(after)
                        if name < depth:
                            following.setdefault(after, (*history, step))
                except Broken as broken:
                    return judged, [*history, step, f"=> {broken}"]
        level = following
    return judged, []


FLAWS = (
    "the projection holds no slack",
    "an excess goes ahead",
    "replace holds only its new terms",
    "replace that holds no more skips risk",
    "passed orders are not excused",
)

if __name__ == "__main__":
    as_expected = True
    for flaw in (*FLAWS, ""):
        judged, history = search(int(sys.argv[1]) if sys.argv[1:] else 3, flaw)
        print(f"{flaw or 'the rules as written'}: {'broken' if history else 'nothing found'} after {judged:,} steps", *history, sep="\n    ", flush=True)
        as_expected &= bool(history) == bool(flaw)
    sys.exit(not as_expected)
