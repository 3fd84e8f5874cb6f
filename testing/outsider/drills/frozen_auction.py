"""Bidders set an auction's price, and try to withdraw once it has begun to trade (promise 124). Their firm must get each fill with its tag (26).

It happens twice, and the second time the leader is killed at the first trade."""

from __future__ import annotations

import asyncio
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from readers import follow, lines
from venue import Venue, drill, expect, within

sys.path.append(str(Path(__file__).parents[1] / "annex"))

import market
import wire
from codec import Message
from market import CALLED, MID, SECOND, SPOT, TAGGED

PAIRS, BATCH, LIFTED = 100_000, 1000, MID + 4
OPERATOR, FIRM, LATE_ENGINE, FIRST_BLUFFER = 1, 3, 30, 21_000
WITHDRAWALS = "CancelOrder", "CancelAccountOrder", "ReplaceOrder", "MassCancel", "disconnection"
EXPIRIES = range(0, 2 * SECOND, SECOND // 50)


async def until(condition: Callable[[], object]) -> None:
    for _ in range(12_000):
        if condition():
            return
        await asyncio.sleep(0.01)
    raise TimeoutError


class Trader(wire.Session):
    def __init__(self, venue: wire.Venue, session: int) -> None:
        super().__init__(venue, session)
        self.responses: list[Message] = []
        self.filled = asyncio.Event()

    def order(self, book: int, side: str, price: int, quantity: int = 100, **more: object) -> int:
        return self.send({"is": "ExtendedOrder" if more else "NewOrder", "instrumentId": book, "side": side, "orderType": "Limit",
                          "timeInForce": "GoodTillCancel", "price": price, "quantity": quantity, **more})

    def got(self, kind: str, **fields: object) -> list[Message]:
        return [each for each in self.responses if each["is"] == kind and fields.items() <= each.items()]

    def leave(self) -> None:
        self.task.cancel()
        self.hang_up()

    def come_back(self) -> None:
        self.task = asyncio.create_task(self.keep_connected())

    def patience_seconds(self) -> float:
        return 30  # A move to another front end would cancel a bluffer's orders too soon.

    def on_message(self, message: Message) -> None:
        super().on_message(message)
        self.responses.append(message)
        if message["is"] == "OrderFilled":
            self.filled.set()


class Bluff:
    """A bid that is last in priority, and one on another book, whose cancel shows when a mass cancel or a disconnection took effect."""

    def __init__(self, trader: Trader, way: str, book: int) -> None:
        self.trader, self.way, self.tag = trader, way, f"{way}={book}|<&>".ljust(36, "~")
        self.bid = trader.order(book, "Buy", LIFTED, tag=self.tag)
        self.elsewhere = trader.order(TAGGED, "Buy", MID)
        self.request = 0

    def withdraw(self) -> None:
        if self.way == "disconnection":
            self.trader.hang_up()
        elif self.way == "CancelAccountOrder":
            self.request = self.trader.send({"is": self.way, "tag": self.tag})
        else:
            self.request = self.trader.send({"is": self.way, "orderRef": self.bid, "price": MID - 1, "quantity": 100})

    def tried_at(self) -> int:
        signs = self.trader.got("Rejected", clientOrderId=self.request) + self.trader.got("OrderCancelled", orderRef=self.elsewhere)
        return signs[0]["sequence"] if signs else 0


async def settle(*traders: Trader) -> None:
    await until(lambda: all(map(Trader.is_settled, traders)))


async def settle_unrefused(*traders: Trader) -> None:
    heard = [len(trader.responses) for trader in traders]
    await settle(*traders)
    if refusals := [each for trader, old in zip(traders, heard) for each in trader.responses[old:] if each["is"] == "Rejected"]:
        raise RuntimeError(f"the auction could not be set up: {refusals[0]}")


async def start_auction(operator: Trader, book: int, seconds: int) -> int:
    operator.send({"is": "StartAuction", "millis": 1000 * seconds, "books": market.book_set(book)})
    await settle_unrefused(operator)
    return operator.got("Done")[-1]["time"] + seconds * SECOND


async def open_market(network: wire.Venue, password: str) -> list[Trader]:
    bluffers = range(FIRST_BLUFFER, FIRST_BLUFFER + len(WITHDRAWALS) + 1)
    operator, opening = Trader(network, OPERATOR), market.opening()
    operator.password = password
    await settle(operator)
    for request in opening:
        operator.send(request)
    for number in bluffers:
        operator.send({"is": "OpenAccount", "accountId": number, "clearingSessionId": FIRM, "maxOpenOrders": 1000})
        operator.send({"is": "Deposit", "accountId": number, "assetId": market.CASH, "amount": 10**12, "reference": 10**14 + number})
        operator.send(opening[-1] | {"sessionId": number, "accountId": number, "cancelOnDisconnect": "Yes"})
    await settle_unrefused(operator)
    await asyncio.sleep(1)
    return [operator, *(Trader(network, number) for number in (*market.TRADERS[::2], market.SELLER, *bluffers))]


async def hold_auction(traders: list[Trader], book: int, fault: Callable[[], object]) -> set[str]:
    """Returns the session, reference and tag of each fill that the firm is owed."""
    operator, buyer, seller, last_seller, lookout, expiring, *bluffers = traders
    await start_auction(operator, book, 3600)
    lookout.order(book, "Buy", LIFTED + 2)
    lookout.filled.clear()
    last_seller.order(book, "Sell", MID)
    last_seller.order(book, "Sell", LIFTED, 10**6)
    for _ in range(PAIRS // BATCH):
        for _ in range(BATCH):
            buyer.order(book, "Buy", LIFTED + 1)
            seller.order(book, "Sell", MID)
        await settle_unrefused(*traders)
    for crowd in buyer, seller:
        crowd.leave()  # Reading their fills would delay the others.
    bluffs = [Bluff(trader, way, book) for trader, way in zip(bluffers, WITHDRAWALS)]
    end = await start_auction(operator, book, 5)
    expiries = {expiring.order(book, "Buy", LIFTED, expiresAt=end + delay): end + delay for delay in EXPIRIES}
    await asyncio.wait_for(lookout.filled.wait(), 120)
    fault()
    for bluff in bluffs:
        bluff.withdraw()
    await asyncio.sleep(10)
    for crowd in buyer, seller:
        crowd.come_back()
    await settle(*traders)

    fills = [fill for trader in traders for fill in trader.got("OrderFilled", instrumentId=book)]
    first, last = min(fill["sequence"] for fill in fills), max(fill["sequence"] for fill in fills)
    expect({fill["price"] for fill in fills} == {LIFTED}, f"book {book} trades only at the price that the last bids set", f"records {first} to {last}")
    expect(all(len(crowd.got("OrderFilled", instrumentId=book)) == PAIRS for crowd in (buyer, seller)), "every better order is filled", len(fills))
    for bluff in bluffs:
        filled_at = [fill["sequence"] for fill in bluff.trader.got("OrderFilled", orderRef=bluff.bid, openQuantity=0)]
        expect(filled_at and first < bluff.tried_at() < filled_at[0], f"a bid trades after its {bluff.way}", f"records {bluff.tried_at()} and {filled_at}")
    expired = expiring.got("OrderFilled", instrumentId=book)
    cancels = [cancel for cancel in expiring.got("OrderCancelled") if cancel["orderRef"] in expiries]
    expect(len(expired) + len(cancels) == len(expiries) and all(cancel["sequence"] <= first for cancel in cancels), "no bid expires after the first trade")
    # They are the last of about 200,110 orders in the count, which goes by thousands. So it reaches them in the record of the first trade.
    counted_at = min(fill["time"] for fill in fills)
    expect({cancel["orderRef"] for cancel in cancels} == {order for order, expiry in expiries.items() if expiry < counted_at},
           "exactly the bids that expire before the count reaches them are cancelled", len(cancels))
    expect(overdue := sum(fill["time"] > expiries[fill["orderRef"]] for fill in expired), "counted bids trade after their expiry", overdue)
    return {f"{bluff.trader.session} {bluff.bid} {bluff.tag}" for bluff in bluffs} | {f"{expiring.session} {fill['orderRef']} -" for fill in expired}


async def trade(venue: Venue) -> set[str]:
    leader = next(status["pid"] for status in venue.statuses().values() if status.get("leader"))
    with open(os.devnull, "w") as nowhere:
        orders = ",".join("orders/" + address.replace(":", "/") for address in venue.addresses["orders"])
        traders = await open_market(wire.Venue({"trust": "", "orders": orders}, nowhere), venue.password(OPERATOR))
        return await hold_auction(traders, SPOT, lambda: None) | await hold_auction(traders, CALLED, lambda: os.kill(leader, signal.SIGKILL))


def expect_tags(venue: Venue, engine: str, owed: set[str]) -> None:
    within(60, lambda: len(lines(venue, engine, "quickfixj", "fill")) >= len(owed))
    expect(sorted(lines(venue, engine, "quickfixj", "fill")) == sorted(owed), f"the {engine} engine has each fill once, with its tag or none", len(owed))


def main(venue: Venue) -> None:
    venue.up()
    venue("open-clearing-session", LATE_ENGINE, "--firm", FIRM)
    follow(venue, "live", {"quickfixj": FIRM})
    owed = asyncio.run(trade(venue))
    expect_tags(venue, "live", owed)
    venue("down")
    venue.up()
    follow(venue, "late", {"quickfixj": LATE_ENGINE})
    expect_tags(venue, "late", owed)


if __name__ == "__main__":
    with drill() as made:
        main(made)
