"""Follows the terms that staff set, in the order of the sequence, and predicts by them each permission, fee, move of funds and edge of a band."""

from __future__ import annotations

import itertools
from collections import Counter, defaultdict
from fractions import Fraction

import market
from codec import Message
from market import CASH, FAMILY, LEAST_BAND_TICKS, MID, NARROW, NARROW_TICK, PARENT, PERPETUAL, STAFF, TAGGED, account_of
from record import Record
from streams import Streams

CUSTODY, MARKETS, MEMBERS, SUPERVISION, PLATFORM = 1, 2, 4, 8, 16
ROLES = {"Deposit": CUSTODY, "Withdraw": CUSTODY, "SetFeeTier": MARKETS, "SetAccountTier": MEMBERS, "FreezeWithdrawals": SUPERVISION,
         "SetInstrumentStatus": MARKETS | SUPERVISION, "SetWitness": PLATFORM, "SetRoles": 0}


def roles_for(request: Message) -> int:
    if request["is"] == "Withdraw" and not request["accountId"]:
        return 0
    return MARKETS if request.get("status") == "Delisted" else ROLES[request["is"]]


class Terms:
    def __init__(self, record: Record, streams: Streams) -> None:
        self.streams, self.expect, self.counts = streams, record.expect, record.counts
        self.roles, self.reference_price = 0, MID
        self.tiers: dict[int, Message] = {}
        self.tier_of: Counter[int] = Counter()
        self.frozen: dict[int, bool] = defaultdict(bool)
        self.balances: Counter[int] = Counter()

    def check(self) -> None:
        responses = sorted(itertools.chain(*self.streams.responses.values()), key=lambda each: (each["sequence"], each.get("executionId", 0)))
        for _, group in itertools.groupby(responses, lambda each: each["sequence"]):
            record, before = list(group), self.balances.copy()
            for outcome in record:
                if (request := self.streams.request_of(outcome))["is"]:
                    self.on_outcome(request, outcome, outcome["reason"] if outcome["is"] == "Rejected" else "")
            fills = [each for each in record if each["is"] == "OrderFilled" and each["instrumentId"] != TAGGED]
            for _, pair in itertools.groupby(fills, lambda each: each["executionId"]):
                self.on_execution({fill["liquidity"]: fill for fill in pair})
            told = [(each["who"], each["amount"], each["balance"]) for each in record if each["is"] == "BalanceChanged" and each["who"] in FAMILY]
            due = [(account, self.balances[account] - before[account], self.balances[account]) for account in FAMILY]
            self.expect(sorted(each for each in told if each[1]) == [each for each in due if each[1]] and {*told} <= {*due}, "wrong-balance", record, due)

    def on_outcome(self, request: Message, outcome: Message, reason: str) -> None:
        if outcome["who"] == STAFF:
            is_permitted = not self.roles or bool(self.roles & roles_for(request))
            self.counts[f"requests {'within' if is_permitted else 'outside'} a role"] += 1
            self.expect(is_permitted == (reason != "NotPermitted"), "wrong-role", "with roles", self.roles, request, outcome)
        if request["is"] == "MoveFunds":
            is_permitted = outcome["who"] == PARENT and {request["fromAccountId"], request["toAccountId"]} == {*FAMILY}
            due = self.obstacle(request["fromAccountId"], request["amount"]) if is_permitted else "NotPermitted"
            self.expect(reason == due, "wrong-move", request, outcome, "but due:", due)
        elif request["is"] == "Withdraw" and request["accountId"] and reason != "NotPermitted":
            self.expect(reason == self.obstacle(request["accountId"], request["amount"]), "wrong-move", request, outcome)
        elif request["is"] == "ExtendedOrder" and request["instrumentId"] == NARROW and reason in ("", "OutsidePriceBand"):
            self.check_band(request, outcome)
        if not reason:
            self.apply(request)

    def obstacle(self, account: int, amount: int) -> str:
        return "WithdrawalsFrozen" if self.frozen[account] else "InsufficientFunds" if amount > self.balances[account] else ""

    def check_band(self, request: Message, outcome: Message) -> None:
        sign = 1 if request["side"] == "Buy" else -1
        edge = self.reference_price + sign * LEAST_BAND_TICKS * NARROW_TICK
        is_beyond = sign * (request["price"] - edge) > 0
        self.counts["orders at the band's edge"] += request["price"] == edge
        self.counts["orders beyond it"] += is_beyond
        self.expect(outcome.get("allowed") == (edge if is_beyond else None), "wrong-band", "the edge is", edge, request, outcome)

    def apply(self, request: Message) -> None:
        kind = request["is"]
        if kind == "SetRoles":
            self.roles = request["roles"]
        elif kind == "SetFeeTier":
            self.tiers[request["tier"]] = request
        elif kind == "SetAccountTier":
            self.tier_of[request["accountId"]] = request["tier"]
        elif kind == "FreezeWithdrawals":
            self.frozen[request["accountId"]] = request["frozen"] == "Yes"
        elif kind in ("Deposit", "Withdraw") and request["assetId"] == CASH:
            self.balances[request["accountId"]] += request["amount"] if kind == "Deposit" else -request["amount"]
        elif kind == "MoveFunds":
            self.balances[request["fromAccountId"]] -= request["amount"]
            self.balances[request["toAccountId"]] += request["amount"]

    def on_execution(self, fills: dict[str, Message]) -> None:
        """That both sides were told is checked elsewhere."""
        if len(fills) < 2:
            return
        if fills["Taker"]["instrumentId"] == NARROW:
            self.reference_price = fills["Taker"]["price"]
        taker = self.rate(fills["Taker"])
        for fill, rate in (fills["Taker"], taker), (fills["Maker"], max(self.rate(fills["Maker"]), -taker)):
            self.counts["fees lowered by a tier"] += rate < self.listed_rate(fill)
            due = int(Fraction(fill["price"] * fill["quantity"] * rate, 10_000))
            self.expect(fill["fee"] == due, "wrong-fee", fill, "but due:", due)

    def rate(self, fill: Message) -> int:
        tier = self.tiers.get(self.tier_of[account_of(fill["who"])])
        field = f"{'perpetual' if fill['instrumentId'] == PERPETUAL else 'spot'}{fill['liquidity']}Bps"
        return min(self.listed_rate(fill), int(tier.get(field, 0))) if tier else self.listed_rate(fill)

    @staticmethod
    def listed_rate(fill: Message) -> int:
        return int(market.terms(fill["instrumentId"]).get(f"{fill['liquidity'].lower()}FeeBps", 0))
