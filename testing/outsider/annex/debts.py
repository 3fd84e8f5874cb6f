"""Predicts what the shoppers must repay of the venue's losses, by docs/rules/transfers.md and corrections.md."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass

from codec import Message
from market import CASH, COIN
from record import Record

ATOMS_OF_A_LOT = 100


@dataclass
class Loss:
    """What a reversal has cost the venue, and the record and the time at which the last of it was repaid."""
    sequence: int
    time: int
    unpaid: int
    repaid_in: float = float("inf")
    repaid_at: float = float("inf")


class Debts:
    """The debts of one account, which has no sub-account. `holds` has the hold's record for the number of each `end:` reference."""

    def __init__(self, record: Record, responses: list[Message], holds: dict[int, int]) -> None:
        self.record, self.holds = record, holds
        self.losses: list[Loss] = []
        self.of_busts: Counter[int] = Counter()
        self.due: Counter[tuple[int, str, int, int]] = Counter()
        told: Counter[tuple[int, str, int, int]] = Counter()
        for response in responses:
            cause = response["cause"] if response["is"] == "BalanceChanged" else ""
            if cause in ("ReversalLoss", "Bust") and response["amount"] < 0:
                told[response["sequence"], cause, response["assetId"], response["reference"]] -= response["amount"]
            elif cause == "ReversalLoss":
                self.losses.append(Loss(response["sequence"], response["time"], response["amount"]))
            elif cause == "Deposit" and response["reference"] in holds:
                self.on_cancel(response)
            elif cause == "Bust":
                payment = response
            elif response["is"] == "OrderFilled" and response["liquidity"] == "Bust":
                self.on_bust(payment, response)
        record.counts.update(f"repayments as {cause}" for _, cause, _, _ in told)
        record.expect(told == +self.due, "wrong-repayment", "told, and not due:", told - self.due, "due, and not told:", self.due - told)

    def since(self, hold: int) -> list[Loss]:
        return [loss for loss in self.losses if loss.sequence > hold]

    def on_cancel(self, deposit: Message) -> None:
        key = deposit["sequence"], "ReversalLoss", CASH, deposit["reference"]
        for loss in self.since(self.holds[deposit["reference"]]):
            part = min(loss.unpaid, deposit["amount"] - self.due[key])
            loss.unpaid -= part
            self.due[key] += part
            if part and not loss.unpaid:
                loss.repaid_in, loss.repaid_at = deposit["sequence"], deposit["time"]

    def on_bust(self, payment: Message, fill: Message) -> None:
        """The fill is the opposite of the one that is busted, so its fee is negative for a taker."""
        asset, gain = (CASH, fill["proceeds"] - fill["fee"]) if fill["side"] == "Sell" else (COIN, fill["quantity"] * ATOMS_OF_A_LOT)
        self.due[fill["sequence"], "Bust", asset, payment["reference"]] = repaid = min(gain, self.of_busts[asset])
        self.of_busts[asset] -= repaid
        self.of_busts[payment["assetId"]] += payment["amount"]
