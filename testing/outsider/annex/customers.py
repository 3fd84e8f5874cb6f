"""The annex's customers:  customers.py RECORD

They judge nothing, and start and end as traders.py does. Two indexes swing and jump, so that speculators are liquidated and the backstop has work."""

from __future__ import annotations

import asyncio
import itertools
import math
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import customers_market as market
from channels import SharingSession
from codec import Message, encode
from customers_market import FIRMS, FUND, PERPETUALS, SHOP, SPECULATORS, STAKE
from market import CASH, CUSTOMERS_ADMINISTRATOR, MARGIN, MID, SECOND
from traders import SIGNS, keep, order, until
from wire import Connection, Feed, Session, Venue

OPPOSITE = {"Buy": "Sell", "Sell": "Buy"}
MARKS, JUMPS = dict.fromkeys(PERPETUALS, MID), dict.fromkeys(PERPETUALS, 0)


def at_market(book: int, side: str, quantity: int, **more: object) -> Message:
    return order(book, side, 0, quantity, "ImmediateOrCancel", **more)


class Prices(Session):
    """One of three feeds, which all see the same jumps."""

    def work(self) -> None:
        book = random.choice(PERPETUALS)
        if not random.randrange(30):
            JUMPS[book] = 0 if JUMPS[book] else random.choice([-440, 440])
        MARKS[book] = round(MID + 200 * math.sin(time.time() / 3 + book)) + JUMPS[book] + random.randint(-5, 5)
        self.send({"is": "IndexPrice", "instrumentId": book, "price": MARKS[book], "observedAt": time.time_ns()})


class Dealer(Session):
    def work(self) -> None:
        book, side = random.choice(market.BOOKS), random.choice(list(SIGNS))
        price = MARKS.get(book, MID) - SIGNS[side] * random.randint(5, 40)
        self.send(order(book, side, price, random.randint(20, 100), expiresAt=time.time_ns() + SECOND))


class Holder(SharingSession):
    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(venue, session)
        self.sizes: Counter[int] = Counter()
        self.balance = 0

    def close(self, book: int, **more: object) -> None:
        if size := self.sizes[book]:
            self.send(at_market(book, "Sell" if size > 0 else "Buy", abs(size), reduceOnly="Yes", **more))

    def on_message(self, message: Message) -> None:
        super().on_message(message)
        self.balance = message.get("balance", self.balance)
        if message["is"] == "OrderFilled":
            self.sizes[message["instrumentId"]] += SIGNS[message["side"]] * message["quantity"]


class Taker(Holder):
    """A firm of the backstop, or the fund's account. It isolates the main load's perpetuals, and so is given none of those positions."""

    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(venue, session)
        for book in 0, *PERPETUALS:
            self.send({"is": "SetLeverage", "instrumentId": book, "leverage": 0, "marginMode": "Cross" if book else "Isolated"})

    def work(self) -> None:
        self.close(random.choice(PERPETUALS))


class Speculator(Holder):
    def work(self) -> None:
        book, side, dice = random.choice(PERPETUALS), random.choice(list(SIGNS)), random.randrange(100)
        if dice < 20:
            self.send({"is": "SetLeverage", "instrumentId": book, "leverage": random.choice([0, 99, 100, 1250, 2000, 2000, 2000, 2001]),
                       "marginMode": random.choice(["Unchanged", "Cross", "Isolated", "Isolated"])})
        elif dice < 35:
            self.send(self.entry(book, side, 0))
        elif dice < 55:
            stops = [self.stop(book, OPPOSITE[side], kind) for kind in random.sample(["Stop", "TakeProfit"], random.randint(1, 2))]
            for request in *stops, self.entry(book, side, len(stops)):
                self.send(request)
        elif dice < 65:
            self.close(book, triggerKind="Trailing", triggerPrice=random.randint(10, 150), attachTo="Position")
        elif dice < 75:
            self.close(book)
        elif dice < 78:
            self.send({"is": "MassCancel", "instrumentId": book})

    @staticmethod
    def entry(book: int, side: str, stops: int) -> Message:
        price = random.choice([0, MARKS[book] + SIGNS[side] * random.randint(-30, 30)])
        if not price:
            return at_market(book, side, random.randint(1, 40), attachedStops=stops)
        return order(book, side, price, random.randint(1, 40), attachedStops=stops, expiresAt=time.time_ns() + 3 * SECOND)

    @staticmethod
    def stop(book: int, side: str, kind: str) -> Message:
        """One in twenty has no trigger, so that its order must be refused too."""
        trigger = MARKS[book] + SIGNS[side] * (1 if kind == "Stop" else -1) * random.randint(20, 200) if random.randrange(20) else 0
        return at_market(book, side, random.randint(1, 60), reduceOnly="Yes", triggerKind=kind, attachTo="Order", triggerPrice=trigger)


class Shopper(SharingSession):
    """Spends what the back office deposits, so that holds, reversals and busts find the money gone."""

    def work(self) -> None:
        self.send(at_market(SHOP, random.choice(["Buy", "Buy", "Sell"]), random.randint(1, 60)))


class Administrator(Session):
    def __init__(self, venue: Venue) -> None:
        super().__init__(venue, CUSTOMERS_ADMINISTRATOR)
        self.speculators: list[Speculator] = []

    def work(self) -> None:
        speculator, dice = random.choice(self.speculators), random.randrange(10)
        transfer = {"assetId": MARGIN, "reference": 4 * 10**15 + self.next_id}
        if speculator.balance < STAKE // 2:
            self.send({"is": "Deposit", "accountId": speculator.session, "amount": STAKE} | transfer)
        elif dice < 4:
            self.send({"is": "SetPositionLimit", "accountId": speculator.session, "instrumentId": random.choice(PERPETUALS),
                       "maxQuantity": random.choice([-1, -1, -1, 0, 30])})
        elif dice < 7:
            self.send({"is": "SetBackstop", "accountId": random.choice(FIRMS), "maxNotional": random.choice([0, 0, 3 * STAKE, 100 * STAKE])})
        elif dice < 8:
            self.send({"is": "SetFundCap", "accountId": FUND, "fundCap": random.choice([STAKE // 2, STAKE])})
        else:
            self.send({"is": "Withdraw", "accountId": FUND, "amount": 1} | transfer)


class Repeaters:
    """Two sessions of one account use each tag and each reference several times. An order's copies differ, so some would pass where the first did not."""

    def __init__(self, venue: Venue) -> None:
        self.sessions, self.turns = [Session(venue, each) for each in market.REPEATERS], itertools.count(100)

    def work(self) -> None:
        serial = next(self.turns) // 4 - random.randrange(10)
        if random.randrange(2):
            request = order(SHOP, "Buy", random.choice([MID // 2 + 100, -1, 10 * MID]), 1, "ImmediateOrCancel", tag=f"repeat-{serial}")
        else:
            source, target = (market.REPEATERS[0], market.SUB_ACCOUNT)[::1 if serial % 2 else -1]
            request = {"is": "MoveFunds", "fromAccountId": source, "toAccountId": target, "assetId": CASH, "amount": serial, "reference": serial}
        random.choice(self.sessions).send(request)


class Subscriber(Feed):
    """Asks to be told where records end, and notes how far it has heard each book by then."""

    def on_accepted(self, timeline: str, first: int) -> None:
        self.write(b"+whole 0 ")
        self.unended: set[int] = set()
        super().on_accepted(timeline, first)

    def on_message(self, message: Message) -> None:
        super().on_message(message)
        if "number" in message:
            self.unended.add(message["instrumentId"])

    def on_notice(self, text: str) -> None:
        super().on_notice(text)
        while text.startswith("whole") and self.unended:
            self.venue.record("whole", book := self.unended.pop(), {"last": self.last[book]})


class Accountant(Connection):
    """Asks for its account's margins."""
    port = "queries"

    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(venue, session)
        self.reports: list[Message] = []

    def ask(self) -> None:
        if self.is_ready:
            self.is_ready, self.reports = False, []
            self.write(b"U" + encode({"is": "AccountQuery", "queryId": 1, "accountId": self.session}))

    def on_accepted(self, timeline: str, first: int) -> None:
        self.is_ready = True

    def on_message(self, message: Message) -> None:
        self.is_ready = message["is"].startswith("Query")
        if message["is"] == "QueryAnswered":
            self.venue.record("account", self.session, message | {"reports": self.reports})
        self.reports.append(message)


async def main(venue: Venue) -> None:
    administrator = Administrator(venue)
    await until(administrator.is_settled)
    for request in market.opening():
        administrator.send(request)
    await until(administrator.is_settled)
    await asyncio.sleep(1)

    speculators, repeaters = [Speculator(venue, each) for each in SPECULATORS], Repeaters(venue)
    administrator.speculators = speculators
    paces: dict[Prices | Dealer | Taker | Speculator | Shopper | Administrator, float] = {
        **{Prices(venue, each): 8 for each in market.PRICE_FEEDS}, Dealer(venue, market.DEALER): 25, administrator: 8, **dict.fromkeys(speculators, 4),
        **{Taker(venue, each): 1 for each in (FUND, *FIRMS)}, **{Shopper(venue, each): 2 for each in market.SHOPPERS}}
    sessions = [*paces, *repeaters.sessions, Session(venue, market.HOLDING_ACCOUNT)]
    Subscriber(venue, market.DEALER, market.BOOKS)
    await until(lambda: all(map(Session.is_settled, sessions)))
    actions = [*(keep(session.work, pace, session) for session, pace in paces.items()), keep(repeaters.work, 10, *repeaters.sessions),
               *(keep(Accountant(venue, each).ask, 5) for each in SPECULATORS)]
    tasks = [asyncio.create_task(action) for action in actions]
    print("done", flush=True)
    await asyncio.to_thread(sys.stdin.read)

    for task in tasks:
        task.result() if task.done() else task.cancel()
    await until(lambda: all(map(Session.is_settled, sessions)))
    await asyncio.sleep(4)  # The indexes go stale, after which nobody is liquidated.
    for session in sessions:
        session.read_back() if venue.options["history"] == "1" else session.hang_up()
    await until(lambda: all(map(Session.is_settled, sessions)))
    venue.output.flush()
    print("done", flush=True)
    os._exit(0)  # As in traders.py.


if __name__ == "__main__":
    record = Path(sys.argv[1])
    options = dict(line.split("=", 1) for line in (record / "options").read_text().splitlines())
    random.seed(options["seed"])
    with open(record / "binary.customers", "w") as output:
        asyncio.run(main(Venue(options, output)))
