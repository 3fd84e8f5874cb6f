"""The annex's clients of the binary protocol:  traders.py RECORD

They judge nothing. They open the market, say "done", and trade until their input ends. Then they read everything again, and say so once more."""

from __future__ import annotations

import asyncio
import functools
import itertools
import math
import os
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path

import market
from codec import Message
from market import CALLED, MID, NARROW, NARROW_TICK, PERPETUAL, SECOND, SPOT, TAGGED, WALL
from staff import Administrator, Relative, Staff
from wire import Asker, Feed, Session, Venue

MOST_PENDING, MOST_OPEN = 40, 60
SIGNS = {"Buy": 1, "Sell": -1}


def mid() -> int:
    return round(MID + 60 * math.sin(time.time()))


def dated(kind: str, **fields: object) -> Message:
    return {"is": kind, "deadline": time.time_ns() + 3 * SECOND // 2, **fields}


def order(book: int, side: str, price: int, quantity: int, force: str = "GoodTillCancel", **more: object) -> Message:
    return dated("ExtendedOrder" if more else "NewOrder", instrumentId=book, side=side, orderType="Limit" if price else "Market", timeInForce=force,
                 price=price, quantity=quantity, **more)


class Trader(Session):
    """Sends stops, pairs and orders that expire, and the plain orders that set those off."""

    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(venue, session)
        self.open: dict[int, Message] = {}

    def place(self, request: Message) -> int:
        self.open[ref := self.send(request)] = request
        return ref

    def trade(self) -> None:
        book, side, dice = random.choice([SPOT, PERPETUAL]), random.choice(list(SIGNS)), random.randrange(100)
        passive, quantity = mid() - SIGNS[side] * random.randint(1, 30), random.randint(1, 20)
        if self.open and (dice < 10 or len(self.open) > MOST_OPEN):
            self.send({"is": "CancelOrder", "orderRef": self.open.pop(next(iter(self.open)))["clientOrderId"]})
        elif self.open and dice < 20:
            ref, old = random.choice(list(self.open.items()))
            trigger = old.get("triggerPrice") and old["triggerPrice"] + random.randint(-10, 10)
            self.send(dated("ReplaceStop", orderRef=ref, price=old["price"], quantity=quantity, triggerPrice=trigger))
        elif dice < 45:
            self.place(order(book, side, mid() + SIGNS[side] * 20, quantity, "ImmediateOrCancel"))
        elif dice < 60:
            self.place(order(book, side, passive, quantity, expiresAt=time.time_ns() + random.randrange(3 * SECOND)))
        else:
            self.place(self.stop(book, side, quantity, self.place(order(book, side, passive, quantity)) if dice < 70 else 0))

    @staticmethod
    def stop(book: int, side: str, quantity: int, partner: int) -> Message:
        kind = random.choice(["Stop", "TakeProfit"])
        trigger = mid() + SIGNS[side] * (1 if kind == "Stop" else -1) * random.randint(-5, 50)
        price = random.choice([0, trigger + SIGNS[side] * random.randint(-10, 10)])
        return order(book, side, price, quantity, "GoodTillCancel" if price else "ImmediateOrCancel", triggerKind=kind, triggerPrice=trigger,
                     triggerSource=random.choice(["Mark", "LastTrade"]), pairedWith=partner, expiresAt=random.choice([0, 0, time.time_ns() + 2 * SECOND]))

    def on_message(self, message: Message) -> None:
        super().on_message(message)
        if message["is"] in ("Rejected", "OrderCancelled") or message.get("openQuantity") == 0:
            self.open.pop(message.get("orderRef") or message["clientOrderId"], None)


class Maker(Session):
    """Quotes under a protection, which it sets again after each trip, and a timer, which it sometimes lets run out."""

    def trade(self) -> None:
        dice = random.randrange(100)
        if dice < 16:
            self.send({"is": "SetProtection", "windowMillis": 300, "maxFills": random.randint(2, 8)})
        elif dice < 26:
            self.send({"is": "CancelAfter", "millis": random.choice([0, 500, 2000])})
        else:
            bids, asks = (sorted(random.sample(range(1, 14), random.randint(0, 10))) for _ in SIGNS)
            prices = [mid() // 2 * 2 + 2 * away for away in [-each for each in bids] + asks]
            self.send(dated("MassQuote", instrumentId=random.choice([SPOT, PERPETUAL]), bids=len(bids), asks=len(asks),
                            entries=[value for price in prices for value in (price, random.randint(8, 10))]))


class Bidder(Trader):
    """Each account keeps to one side, so nothing spoils an auction's volume. Its orders cross only while it knows of an auction."""
    auction_ends = 0

    def trade(self) -> None:
        side = "Buy" if self.session % 4 < 2 else "Sell"
        if len(self.open) > MOST_OPEN:
            self.send({"is": "CancelOrder", "orderRef": self.open.pop(next(iter(self.open)))["clientOrderId"]})
        elif time.time_ns() < Bidder.auction_ends:
            self.place(order(CALLED, side, MID + random.randint(-20, 20), random.randint(1, 50)))


class Edger(Session):
    """Prices its orders on both sides of the edges of a band that each trade moves."""
    last_price = MID

    def trade(self) -> None:
        price = self.last_price + NARROW_TICK * (random.randint(-6, 6) + (1 if self.last_price < MID else -1))
        self.send(order(NARROW, random.choice(list(SIGNS)), price, random.randint(1, 20), expiresAt=time.time_ns() + SECOND))

    def on_message(self, message: Message) -> None:
        super().on_message(message)
        if message["is"] == "OrderFilled":
            self.last_price = message["price"]


class Operator(Session):
    amendments = 0

    def trade(self) -> None:
        if time.time_ns() > Bidder.auction_ends + SECOND // 2:
            Bidder.auction_ends = time.time_ns() + 3 * SECOND // 2
            others = [book for book in (SPOT, PERPETUAL) if random.random() < 0.25]
            self.send({"is": "StartAuction", "millis": 1500, "books": market.book_set(CALLED, *others)})
        elif not self.pending:
            self.send({"is": "AmendInstrument", "expectedAmendments": self.amendments} | market.terms(SPOT, random.choice([1, 1, 1, 2])))

    def on_message(self, message: Message) -> None:
        self.amendments += message["is"] == "Done" and bool(self.pending) and self.pending[0]["is"] == "AmendInstrument"
        super().on_message(message)


class Tagged:
    """Two sessions of one account repeat each other's tagged orders, at once or seconds later. A third keeps selling to whoever bids on that book."""

    def __init__(self, venue: Venue) -> None:
        self.buyers, self.seller = [Session(venue, session) for session in market.TAGGERS], Session(venue, market.SELLER)
        self.serials, self.sales = itertools.count(3 + market.BINARY, len(market.KINDS_OF_CLIENT)), itertools.count()
        self.sent: list[Message] = []
        self.seller.send(order(TAGGED, "Sell", WALL, market.MOST_QUANTITY) | {"deadline": 0})

    def buy(self) -> None:
        dice = random.randrange(10)
        if self.sent and dice < 2:
            random.choice(self.buyers).send(random.choice(self.sent[-100:]) | dated("ExtendedOrder"))
        elif self.sent and dice < 4:
            random.choice(self.buyers).send({"is": "CancelAccountOrder", "tag": random.choice(self.sent[-10:])["tag"]})
        else:
            serial = next(self.serials)
            self.sent.append(order(TAGGED, "Buy", random.choice([MID, MID - 1, WALL]), serial * market.SERIAL_STEP, tag=f"order-{serial}"))
            for buyer in random.sample(self.buyers, random.randint(1, 2)):
                buyer.send(dict(self.sent[-1]))

    def sell(self) -> None:
        if not self.seller.pending:
            self.seller.send(order(TAGGED, "Sell", MID - 100, 1 if next(self.sales) % 4 else market.MOST_QUANTITY, "ImmediateOrCancel"))


def send_price(feed: Session) -> None:
    feed.send({"is": "IndexPrice", "instrumentId": PERPETUAL, "price": mid(), "observedAt": time.time_ns()})


async def keep(action: Callable[[], object], per_second: float, *sessions: Session) -> None:
    while True:
        await asyncio.sleep(random.expovariate(per_second))
        if all(len(session.pending) < MOST_PENDING and not session.has_given_up for session in sessions):
            action()


async def until(condition: Callable[[], bool]) -> None:
    for _ in range(600):
        await asyncio.sleep(0.1)
        if condition():
            return


async def main(venue: Venue) -> None:
    founder = Session(venue, market.FOUNDER)
    await until(founder.is_settled)
    for request in market.opening():
        founder.send(request)
    await until(founder.is_settled)
    founder.task.cancel()
    founder.hang_up()
    await asyncio.sleep(1)

    tagged, operator, prices = Tagged(venue), Operator(venue, market.OPERATOR), [Session(venue, each) for each in market.PRICE_FEEDS]
    traders: list[Trader | Maker | Edger] = [*(Trader(venue, each) for each in market.TRADERS), *(Bidder(venue, each) for each in market.BIDDERS)]
    traders += [*(Maker(venue, each) for each in market.MAKERS), *(Edger(venue, each) for each in market.EDGERS)]
    office: list[Administrator | Staff | Relative] = [Administrator(venue, market.ADMINISTRATOR), Staff(venue, market.STAFF)]
    office += [Relative(venue, each) for each in market.FAMILY]
    sessions = [*traders, *office, *tagged.buyers, tagged.seller, operator, *prices]
    feed = Feed(venue, market.SELLER, market.BOOKS)
    await until(lambda: all(map(Session.is_settled, sessions)))
    actions = [*(keep(trader.trade, 20, trader) for trader in traders), keep(tagged.buy, 20, *tagged.buyers), keep(tagged.sell, 4), keep(operator.trade, 2),
               *(keep(clerk.work, 10, clerk) for clerk in office),
               *(keep(Asker(venue, session).ask, 2) for session in (market.TRADERS[0], market.MAKERS[0], market.TAGGERS[0])),
               *(keep(functools.partial(send_price, each), 4, each) for each in prices)]
    tasks = [asyncio.create_task(action) for action in actions]
    print("done", flush=True)
    await asyncio.to_thread(sys.stdin.read)

    for task in tasks:
        task.result() if task.done() else task.cancel()
    await until(lambda: all(map(Session.is_settled, sessions)))
    await asyncio.sleep(4)  # The last auctions, timers and expiries end.
    for session in sessions:
        session.read_back() if venue.options["history"] == "1" else session.hang_up()
    await until(lambda: all(map(Session.is_settled, sessions)))
    if venue.options["history"] == "1":
        again = Feed(venue, market.TRADERS[1], market.BOOKS)
        await until(lambda: all(again.last[book] >= last for book, last in feed.last.items()))
    venue.output.flush()
    print("done", flush=True)
    os._exit(0)  # A task that is just connecting can miss its cancellation, and asyncio would wait for it for ever.


if __name__ == "__main__":
    record = Path(sys.argv[1])
    options = dict(line.split("=", 1) for line in (record / "options").read_text().splitlines())
    random.seed(options["seed"])
    with open(record / "binary.annex", "w") as output:
        asyncio.run(main(Venue(options, output)))
