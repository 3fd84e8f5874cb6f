"""A book as its feed shows it, and what is promised of its auctions."""

from __future__ import annotations

from typing import NamedTuple

from codec import Message
from market import CALLED, MID, PERPETUAL
from record import Record


class Shown(NamedTuple):
    side: str
    price: int
    quantity: int


class Book:
    def __init__(self, record: Record, number: int) -> None:
        self.record, self.number = record, number
        self.orders: dict[int, Shown] = {}
        self.sources = {"Mark": MID, "LastTrade": 0}
        self.status, self.tick, self.best_volume, self.auction_price = "Open", 1, 0, 0
        self.uncrossed: list[Message] = []
        self.closed_at = 0

    def apply(self, message: Message) -> None:
        if message["is"] == "InstrumentUpdate":
            self.change_status(message)
            if self.number == PERPETUAL:
                self.sources["Mark"] = message["markPrice"] or MID
        elif message["is"] == "InstrumentAmended":
            self.tick = message["tickSize"]
        elif message["is"] == "AuctionUpdate":
            self.auction_price = message["price"]
        elif message["is"] == "BookOrderAdded":
            self.record.expect(message["orderId"] not in self.orders, "feed-inconsistent", message)
            self.orders[message["orderId"]] = Shown(message["side"], message["price"], message["quantity"])
        elif message.get("orderId"):
            shown = self.orders.pop(message["orderId"], Shown("", 0, 0))
            self.record.expect(shown.quantity >= message["quantity"], "feed-inconsistent", message)
            if shown.quantity > message["quantity"]:
                self.orders[message["orderId"]] = shown._replace(quantity=shown.quantity - message["quantity"])
        if message["is"] == "BookTrade":
            self.sources.update(dict.fromkeys(["LastTrade"] if self.number == PERPETUAL else self.sources, int(message["price"])))
            self.record.expect(self.status in ("Open", "Uncrossing"), "wrong-auction", "a trade before the end:", message)
            if self.status == "Uncrossing":
                self.record.expect(message["price"] == self.auction_price, "wrong-auction", "not at the published price:", message)
                self.uncrossed.append(message)

    def change_status(self, update: Message) -> None:
        before, self.status = self.status, update["status"]
        if before != self.status == "Uncrossing":
            self.closed_at = update["time"]
            self.uncrossed, self.best_volume = [], max((self.volume_at(shown.price) for shown in self.orders.values()), default=0)
        elif before == "Uncrossing" != self.status:
            volume = sum(trade["quantity"] for trade in self.uncrossed)
            self.record.counts["auctions that traded"] += volume > 0
            self.record.expect(self.number != CALLED or len({trade["price"] for trade in self.uncrossed}) <= 1, "wrong-auction", "two prices before", update)
            self.record.expect(self.number != CALLED or volume == self.best_volume, "wrong-auction", volume, "of", self.best_volume, "traded before", update)

    def volume_at(self, price: int) -> int:
        return min(sum(shown.quantity for shown in self.orders.values() if shown.side == side and sign * (shown.price - price) >= 0)
                   for side, sign in (("Buy", 1), ("Sell", -1)))

    def is_crossed(self) -> bool:
        bids, asks = ([shown.price for shown in self.orders.values() if shown.side == side] for side in ("Buy", "Sell"))
        return bool(bids and asks) and max(bids) >= min(asks)
