"""Faults to plant in the annex's record. Each changes every message that fits, and the check that is named must find it."""

from __future__ import annotations

from typing import NamedTuple

from codec import Message
from customers_market import SHOP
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
    Plant("it carries out a replay, and repeats a rejection", "replay-acted", "replay", {"verb": "create"}, {"first": 170_131, "retCode": 170_131}),
    Plant("it answers every cancel with 503", "web-unanswered", "answer", {"verb": "cancel"}, {"status": 503, "retCode": 170_007}),
    Plant("it takes 11 s to give a definite answer", "web-unsettled", "answer", {"verb": "create"}, {"sent": lambda at: at - 11 * SECOND}),
    Plant("no private stream comes back", "stream-lost", "stream", {"topic": "order"}, {"closed": {}}),
    Plant("a private stream lacks fills", "stream-gap", "stream", {"topic": "execution"}, {"data": lambda fills: fills[:1]}),
    Plant("it repeats changes of orders", "stream-gap", "stream", {"topic": "order"}, {"data": lambda orders: orders + orders[3:4]}),
    Plant("FIX reports another price", "wrong-report", "fix report", {"150": "F"}, {"31": "1"}),
    Plant("it says that a live order is rejected", "false-rejection", "fix report", {"103": "6"}, {"39": "8"}),
    Plant("it skips a report", "gap", "fix report", {"198": "50"}, {"198": "51"}),
    Plant("it answers another request", "exactly-once", "fix request", {"35": "F"}, {"11": "cancel-0"}),
    Plant("it executes an old order", "executed-late", "fix request", {}, {"at": 0}),
]

CUSTOMERS_PLANTS = [
    Plant("a fee is rounded to whole basis points", "wrong-fee", "response", {"instrumentId": SHOP, "liquidity": "Taker"}, {"fee": lambda fee: fee * 10 // 9}),
    Plant("only one side hears of a takeover", "fills-disagree", "response", {"liquidity": "Takeover", "side": "Buy"}, {"side": "Sell"}),
    Plant("a record is called whole too soon", "record-not-whole", "whole", {}, {"last": lambda number: max(1, number - 1)}),
    Plant("a move is made twice", "moved-twice", "response", {"reason": "DuplicateReference"}, {"is": "Done"}),
    Plant("a rejection leaves its tag free", "outcome-not-final", "response", {"reason": "DuplicateTag"}, {"reason": "InvalidPrice"}),
    Plant("a mode changes under a position", "wrong-leverage", "response", {"reason": "PositionOpen"}, {"is": "Done"}),
    Plant("a leverage is not enforced", "wrong-margin", "request", {"leverage": 1250}, {"leverage": 1000}),
    Plant("a position limit is passed", "wrong-position-limit", "request", {"maxQuantity": -1}, {"maxQuantity": 10}),
    Plant("the cross pool pays more than its own fills explain", "wrong-isolation", "response", {"is": "OrderFilled"}, {"proceeds": lambda atoms: atoms + 1}),
    Plant("a firm takes over without being enrolled", "wrong-takeover", "request", {"is": "SetBackstop"}, {"maxNotional": 0}),
    Plant("the fund's account pays out", "fund-withdrawn", "response", {"reason": "NotPermitted"}, {"is": "Done"}),
    Plant("an order lacks one of its stops", "order-without-its-stops", "request", {"attachedStops": 1}, {"attachedStops": 2}),
    Plant("a stop outlives its position", "stop-outlived", "response", {"reason": "PositionClosed"}, {"is": "Done"}),
    Plant("a stop is cancelled while its position stands", "stop-dropped", "response", {"reason": "MassCancel"}, {"reason": "PositionClosed"}),
    Plant("a stop triggers before its order has filled", "stop-on-another-position", "response", {"is": "OrderFilled"}, {"orderRef": 0}),
    Plant("a trailing stop triggers too soon", "wrong-trigger", "response", {"triggerKind": "Trailing"}, {"triggerPrice": lambda distance: distance + 50}),
    Plant("stops are passed over", "stop-missed", "response", {"triggerKind": "Trailing"}, {"triggerPrice": 1}),
    Plant("other orders block a stop", "stop-blocked", "response", {"is": "OrderTriggered"}, {"refusal": "WouldNotReduce"}),
]

OFFICE_PLANTS = [
    Plant("a repeated deposit is called new", "done-twice", "change", {"verb": "deposit", "status": 200}, {"status": 201}),
    Plant("a repeated sign-up gets another key", "done-twice", "change", {"verb": "sign-up", "status": 200}, {"secret": "another"}),
    Plant("two customers get one account", "account-given-twice", "change", {"verb": "sign-up", "status": 201}, {"account": 7}),
    Plant("a hold that was refused is confirmed", "change-lost", "change", {"verb": "hold", "status": 422}, {"status": 200}),
    Plant("a deposit that was booked is refused", "false-refusal", "change", {"verb": "deposit", "status": 200}, {"status": 422}),
    Plant("a refused deposit is booked later", "refused-executed", "change", {"verb": "deposit", "status": 201}, {"status": 422}),
    Plant("an approval is refused with no loss to repay", "false-refusal", "change", {"verb": "approve", "status": 409}, {"status": 422, "code": "LossUnpaid"}),
    Plant("a cancel repays less than the loss", "wrong-repayment", "response", {"cause": "ReversalLoss"}, {"amount": abs}),
    Plant("held money leaves despite a loss", "paid-despite-a-loss", "response", {"cause": "DepositReversal"}, {"cause": "ReversalLoss", "amount": abs}),
    Plant("both an approval and a cancel succeed", "wrong-decision", "change", {"status": 409}, {"status": 200}),
    Plant("a reversal takes too much", "wrong-amount", "response", {"cause": "DepositReversal"}, {"amount": lambda amount: amount - 1}),
    Plant("a bust keeps the fee", "wrong-bust", "response", {"liquidity": "Bust"}, {"fee": 0}),
    Plant("a read has another balance", "wrong-read", "read", {"status": 200}, {"balances": []}),
    Plant("a read is old", "stale-read", "read", {"status": 200}, {"sequence": lambda sequence: sequence - 2000}),
    Plant("each page lacks an event", "events-differ", "page", {"status": 200}, {"events": lambda events: events[1:]}),
    Plant("each page repeats one", "events-out-of-order", "page", {"status": 200}, {"events": lambda events: events + events[-1:]}),
]
