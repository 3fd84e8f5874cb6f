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
    """What a reversal or a bust has cost the venue, and the record and the time at which the last of it was repaid."""
    sequence: int
    time: int
    asset: int
    unpaid: int
    repaid_in: float = float("inf")
    repaid_at: float = float("inf")


class Debts:
    """The debts of one account, which has no sub-account. `holds` has the hold's record for the number of each `end:` reference."""

    def __init__(self, record: Record, responses: list[Message], holds: dict[int, int]) -> None:
        self.losses: list[Loss] = []
        self.due: Counter[tuple[int, str, int, int]] = Counter()
        told: Counter[tuple[int, str, int, int]] = Counter()
        for response in responses:
            cause = response["cause"] if response["is"] == "BalanceChanged" else ""
            if cause in ("ReversalLoss", "Bust") and response["amount"] < 0:
                told[response["sequence"], cause, response["assetId"], response["reference"]] -= response["amount"]
            elif cause in ("ReversalLoss", "Bust"):
                payment = response
                self.losses += [Loss(response["sequence"], response["time"], response["assetId"], response["amount"])] * (response["amount"] > 0)
            elif cause == "Deposit" and response["reference"] in holds:
                self.repay("ReversalLoss", CASH, response["amount"], response, holds[response["reference"]])
            elif response["is"] == "OrderFilled" and response["liquidity"] == "Bust":
                gains_cash = response["side"] == "Sell"  # The fill is the opposite of the one that is busted.
                gain = response["proceeds"] - response["fee"] if gains_cash else response["quantity"] * ATOMS_OF_A_LOT
                self.repay("Bust", CASH if gains_cash else COIN, gain, payment)
        record.counts.update(f"repayments as {cause}" for _, cause, _, _ in told)
        record.expect(told == +self.due, "wrong-repayment", "told, and not due:", told - self.due, "due, and not told:", self.due - told)

    def since(self, hold: int, asset: int = CASH) -> list[Loss]:
        return [loss for loss in self.losses if loss.sequence > hold and loss.asset == asset]

    def repay(self, cause: str, asset: int, most: int, occasion: Message, hold: int = 0) -> None:
        key = occasion["sequence"], cause, asset, occasion["reference"]
        for loss in self.since(hold, asset):
            part = min(loss.unpaid, most - self.due[key])
            loss.unpaid -= part
            self.due[key] += part
            if part and not loss.unpaid:
                loss.repaid_in, loss.repaid_at = occasion["sequence"], occasion["time"]
