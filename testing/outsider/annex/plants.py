"""Faults to plant in the annex's record. Each changes every message that fits, and the check that is named must find it."""

from __future__ import annotations

from typing import NamedTuple

from codec import Message
from market import CALLED, NARROW, NARROW_TICK, SECOND, SERIAL_STEP, SPOT, TAGGED
from record import Record


class Plant(NamedTuple):
    fault: str
    check: str
    kind: str
    fits: Message
    change: Message

    def apply(self, record: Record) -> None:
        for entry in record.entries[self.kind]:
            if self.fits.items() <= (entry["message"] | {"who": entry["who"]}).items():
                entry["message"] |= {name: value(entry["message"][name]) if callable(value) else value for name, value in self.change.items()}


PLANTS = [
    Plant("stops trigger too soon", "wrong-trigger", "response", {"triggerKind": "Stop", "side": "Buy"}, {"triggerPrice": lambda price: price + 500}),
    Plant("stops are passed over", "stop-missed", "feed", {"is": "BookTrade", "who": SPOT}, {"price": lambda price: price + 500}),
    Plant("an order triggers that is not waiting", "triggered-twice", "response", {"triggerKind": "Stop"}, {"triggerPrice": 0}),
    Plant("a partner stays open", "wrong-pair", "response", {"reason": "PairedOrder"}, {"is": "DoneForOrder"}),
    Plant("orders outlive their time", "wrong-expiry", "response", {"is": "ExtendedOrderAccepted"}, {"expiresAt": lambda at: at and at - SECOND}),
    Plant("orders outlive their timer", "wrong-timer", "request", {"millis": 2000}, {"millis": 1}),
    Plant("a protection trips one fill late", "wrong-protection", "request", {"is": "SetProtection"}, {"maxFills": lambda most: most - 1}),
    Plant("a quote rests at another price", "book-differs", "request", {"is": "MassQuote"}, {"entries": lambda entries: [1, *entries[1:]]}),
    Plant("an order ignores a new tick", "off-the-tick", "feed", {"tickSize": 1}, {"tickSize": 2}),
    Plant("an auction trades too little", "wrong-auction", "feed", {"is": "BookTrade", "who": CALLED}, {"quantity": 1}),
    Plant("a list lacks an order", "wrong-answer", "orders", {}, {"reports": lambda reports: reports[1:]}),
    Plant("the band is a tick too wide", "wrong-band", "request", {"instrumentId": NARROW, "side": "Buy"}, {"price": lambda price: price + NARROW_TICK}),
    Plant("a role that was taken away still works", "wrong-role", "request", {"is": "SetRoles"}, {"roles": lambda roles: roles & ~1 or roles}),
    Plant("a fee tier is forgotten", "wrong-fee", "request", {"is": "SetFeeTier"}, {"spotTakerBps": 0}),
    Plant("funds move twice", "wrong-balance", "response", {"cause": "SubAccountTransfer"}, {"amount": lambda amount: 2 * amount}),
    Plant("a sub-account moves funds", "wrong-move", "response", {"reason": "NotPermitted"}, {"is": "Done"}),
    Plant("a tag makes two orders", "entered-twice", "feed", {"is": "BookTrade", "who": TAGGED, "side": "Sell"}, {"quantity": 3 * SERIAL_STEP}),
    Plant("a repeat names another order", "lost-order", "response", {"reason": "DuplicateTag"}, {"detail": 1}),
    Plant("a rejected order rests", "rejected-executed", "response", {"is": "ExtendedOrderAccepted"}, {"is": "Rejected", "reason": "Overloaded"}),
    Plant("the web API rejects orders that it has made", "rejected-executed", "answer", {"verb": "create", "retCode": 0}, {"retCode": 170_131}),
    Plant("it rejects the repeat of an order", "false-rejection", "answer", {"retCode": 110_072}, {"retCode": 170_131, "sent": lambda at: at + SECOND}),
    Plant("it confirms a cancel that failed", "not-cancelled", "answer", {"verb": "cancel"}, {"retCode": 0, "result": {"orderId": ""}}),
    Plant("it does not find an order that it has confirmed", "wrong-read", "answer", {"verb": "realtime"}, {"result": {"list": []}}),
    Plant("it carries out a replay", "replay-acted", "replay", {"verb": "amend"}, {"retCode": 0}),
    Plant("a private stream lacks fills", "stream-gap", "stream", {"topic": "execution"}, {"data": lambda fills: fills[:1]}),
    Plant("it repeats changes of orders", "stream-gap", "stream", {"topic": "order"}, {"data": lambda orders: orders + orders[3:4]}),
    Plant("FIX reports another price", "wrong-report", "fix report", {"150": "F"}, {"31": "1"}),
    Plant("it says that a live order is rejected", "false-rejection", "fix report", {"103": "6"}, {"39": "8"}),
    Plant("it skips a report", "gap", "fix report", {"198": "50"}, {"198": "51"}),
    Plant("it answers another request", "exactly-once", "fix request", {"35": "F"}, {"11": "cancel-0"}),
    Plant("it executes an old order", "executed-late", "fix request", {}, {"at": 0}),
]
