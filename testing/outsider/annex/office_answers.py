"""Holds the back office's answers and its stream of events against what the accounts' own sessions were told (docs/back-office.md)."""

from __future__ import annotations

import hashlib
import itertools
from collections import Counter, defaultdict
from decimal import Decimal

from clerks import LAST_KEY
from codec import Message
from customers_market import DEALER, FIRMS, FUND, HOLDING_ACCOUNT, SHOPPERS, SPECULATORS
from debts import Debts
from market import CASH
from record import LIMIT, Record
from streams import Streams

REFUSALS = {"approve": [409, 422], "cancel": [409]}


def number_of(reference: str) -> int:
    return int.from_bytes(hashlib.sha256(reference.encode()).digest()[:8], "big") & (1 << 63) - 1


def atoms(amount: str, decimals: int = 4) -> int:
    return int(Decimal(amount) * 10**decimals)


def is_success(answer: Message) -> bool:
    return answer["status"] in (200, 201)


def is_repayment(change: Message) -> bool:
    return change["cause"] in ("ReversalLoss", "Bust") and change["amount"] < 0


class OfficeAnswers:
    def __init__(self, record: Record, streams: Streams) -> None:
        self.record, self.streams, self.expect, self.counts = record, streams, record.expect, record.counts
        self.answers: dict[tuple[str, str], list[Message]] = defaultdict(list)
        for entry in record.entries["change"]:
            self.answers[entry["message"]["verb"], entry["message"]["name"]].append(entry["message"] | {"at": entry["at"], "server": entry["who"]})
        self.changes: dict[tuple[str, int], list[Message]] = defaultdict(list)
        for response in itertools.chain(*(streams.responses[account] for account in (*SHOPPERS, HOLDING_ACCOUNT))):
            if response["is"] == "BalanceChanged" and response["cause"] != "Statement" and not is_repayment(response):
                self.changes[response["cause"], response["reference"]].append(response)
        holds = {number_of(f"end:{each['who']:06}:{name}"): each["sequence"] for verb, name in self.answers if verb == "hold"
                 for each in self.changes.get(("Withdrawal", number_of(f"hold:{name}")), [])}
        self.debts = {account: Debts(record, streams.responses[account], holds) for account in (*SHOPPERS, HOLDING_ACCOUNT)}
        # By server and account: when a change was answered, and its record.
        self.confirmed: dict[tuple[int, int], list[tuple[int, int]]] = defaultdict(list)

    def check(self) -> None:
        self.check_sign_ups()
        for (verb, name), answers in list(self.answers.items()):
            self.counts.update(f"office {verb} {answer['status']}" for answer in answers)
            definite = {answer["status"] for answer in answers if 0 < answer["status"] < 500} - {429}
            self.expect(definite <= {200, 201, *REFUSALS.get(verb, [422])}, "false-refusal", answers)
            self.expect(sum(answer["status"] == 201 or answer.get("repeated") is False for answer in answers) <= 1, "done-twice", answers)
            if verb in ("deposit", "reverse", "hold", "bust"):
                getattr(self, f"check_{verb}")(name, answers)
        self.expect(not self.changes, "unasked-change", *list(self.changes.values())[:3])
        self.check_reads()
        self.check_events()

    def take(self, cause: str, reference: str) -> list[Message]:
        return self.changes.pop((cause, number_of(reference)), [])

    def check_effect(self, answers: list[Message], changes: list[Message], account: int, amount: int) -> None:
        """It is done once if any answer says so. No copy is refused after it has been done, and a refusal is final."""
        self.expect(len(changes) <= 1, "done-twice", changes)
        self.expect(all((each["who"], each["amount"]) == (account, amount) for each in changes), "wrong-amount", changes, answers)
        for answer in answers:
            if is_success(answer):
                self.expect(changes, "change-lost", answer)
                self.confirmed[answer["server"], account] += [(answer["at"], each["sequence"]) for each in changes]
            elif answer["status"] == 422:
                self.expect(not changes or changes[0]["at"] > answer["sent"], "false-refusal", answer, changes)
        if changes and (any(answer["status"] == 422 for answer in answers) or not any(map(is_success, answers))):
            self.expect(False, "refused-executed", self.record.where(changes[0]["time"]), changes, answers)

    def check_deposit(self, name: str, answers: list[Message]) -> None:
        asked = answers[0]["asked"]
        self.check_effect(answers, self.take("Deposit", name), asked["account"], atoms(asked["amount"]))

    def check_reverse(self, name: str, answers: list[Message]) -> None:
        asked, loss = self.answers["deposit", name][0]["asked"], sum(each["amount"] for each in self.take("ReversalLoss", name))
        self.check_effect(answers, reversals := self.take("DepositReversal", name), asked["account"], -atoms(asked["amount"]))
        self.counts["reversals that cost the venue"] += loss > 0
        is_least = not loss or [each["balance"] for each in reversals] == [0]
        self.expect(is_least and all(atoms(each["venueLoss"]) == loss for each in answers if is_success(each)), "wrong-amount", loss, reversals, answers)

    def check_hold(self, name: str, answers: list[Message]) -> None:
        account, amount = answers[0]["asked"]["account"], atoms(answers[0]["asked"]["amount"])
        self.check_effect(answers, taken := self.take("Withdrawal", f"hold:{name}"), account, -amount)
        steps = {"held": self.take("Deposit", f"held:{account:06}:{name}"), "paid": self.take("Withdrawal", f"end:{account:06}:{name}"),
                 "returned": self.take("Deposit", f"end:{account:06}:{name}"), "void": self.take("Withdrawal", f"void:{account:06}:{name}")}
        approved, cancelled = (any(map(is_success, self.answers.get((verb, name), []))) for verb in ("approve", "cancel"))
        for hold in taken:
            self.check_approval(hold, self.answers.get(("approve", name), []), steps["paid"])
        self.counts["approvals that raced a cancel"] += ("approve", name) in self.answers and ("cancel", name) in self.answers
        if any(map(is_success, answers)):
            self.expect(approved != cancelled, "wrong-decision", name, "approved:", approved, "cancelled:", cancelled)
            ending = {"paid": (HOLDING_ACCOUNT, -amount)} if approved else {"returned": (account, amount), "void": (HOLDING_ACCOUNT, -amount)}
            done = [(step, (each["who"], each["amount"])) for step, changes in steps.items() for each in changes]
            self.expect(done == [("held", (HOLDING_ACCOUNT, amount)), *ending.items()], "wrong-decision", name, taken, "and then", done, "but due:", ending)

    def check_approval(self, hold: Message, answers: list[Message], paid: list[Message]) -> None:
        """It is refused, for good, exactly if a reversal or a bust since the hold has left a loss that is still unpaid."""
        losses, refusals = self.debts[hold["who"]].since(hold["sequence"]), [answer for answer in answers if answer["status"] == 422]
        self.expect(not (paid and refusals), "refused-executed", paid, refusals)
        self.expect(not any(loss.sequence < each["sequence"] < loss.repaid_in for loss in losses for each in paid), "paid-despite-a-loss", paid, losses)
        for refusal in refusals:
            self.counts["approvals refused for a loss"] += 1
            has_cause = any(loss.time < refusal["at"] and min(answer["sent"] for answer in answers) < loss.repaid_at for loss in losses)
            self.expect(has_cause and refusal.get("code") in ("LossUnpaid", "AlreadyRefused"), "false-refusal", refusal, losses)

    def check_bust(self, name: str, answers: list[Message]) -> None:
        account, payments = answers[0]["asked"]["account"], self.changes.pop(("Bust", int(name)), [])
        self.check_effect(answers, [each | {"amount": 0} for each in payments], account, 0)
        fills = [each for each in self.streams.responses[account] if each["is"] == "OrderFilled"]
        for payment in payments:
            self.counts["busts that cost the venue"] += payment["amount"] > 0
            first = next(each for each in fills if each["executionId"] == int(name))
            undone = [(each["liquidity"], each["side"] != first["side"], each["price"], each["quantity"], -each["fee"])
                      for each in fills if each["sequence"] == payment["sequence"]]
            self.expect(undone == [("Bust", True, first["price"], first["quantity"], first["fee"])], "wrong-bust", first, undone)

    def check_sign_ups(self) -> None:
        owners: dict[int, str] = {}
        for (verb, name), answers in self.answers.items():
            if verb == "sign-up":
                issued = {(each["account"], each["key"], each["secret"]) for each in answers if is_success(each)}
                self.expect(len(issued) == 1, "done-twice", name, "got", issued)
                self.expect(all(owners.setdefault(account, name) == name for account, _, _ in issued), "account-given-twice", name, issued)

    def check_reads(self) -> None:
        balances = {account: [each for each in self.streams.responses[account] if each["is"] == "OrderFilled" or each.get("assetId") == CASH]
                    for account in SHOPPERS}
        for entry in self.record.entries["read"]:
            if (read := entry["message"])["status"] == 200:
                self.counts["office reads"] += 1
                history = balances[read["account"]]
                due = next((each["balance"] for each in reversed(history) if each["sequence"] <= read["sequence"]), 0)
                self.expect(sum(atoms(each["balance"]) for each in read["balances"] if each["asset"] == "CASH") == due, "wrong-read", read, "but due:", due)
                least = [sequence for at, sequence in self.confirmed[entry["who"], read["account"]] if at < read["sent"]]
                least += [each["sequence"] for each in history if each["at"] < read["sent"] - LIMIT]
                self.expect(read["sequence"] >= max(least, default=0), "stale-read", self.record.where(read["sent"]), read, "lacks", max(least, default=0))

    def check_events(self) -> None:
        """The order and the executions are checked for the whole venue, and the contents for the customers."""
        pages = [entry["message"] for entry in self.record.entries["page"]]
        self.expect(all(page["status"] != 410 for page in pages), "loss-invented", *(page for page in pages if page["status"] == 410))
        events = [event for page in pages for event in page.get("events", [])]
        self.counts["events"] = len(events)
        for last, event in zip(events, events[1:]):
            is_next = event["sequence"] >= last["sequence"] and event["index"] == (last["index"] + 1 if event["sequence"] == last["sequence"] else 0)
            self.expect(is_next, "events-out-of-order", last, event)
        sides = Counter((int(event["execution"]), event["side"]) for event in events if event["type"] == "fill")
        due = Counter(itertools.product(range(1, max(sides, default=(0,))[0] + 1), ("Buy", "Sell")))
        self.expect(sides == due, "events-differ", "in these executions:", list((sides - due) + (due - sides))[:5])
        self.expect(any(event.get("reference") == LAST_KEY for event in events), "events-short", events[-1:])
        end = max((event["sequence"] for event in events), default=0)
        for account in DEALER, FUND, *FIRMS, *SPECULATORS, *SHOPPERS, HOLDING_ACCOUNT:
            told = Counter(each for response in self.streams.responses[account] if response["sequence"] <= end for each in as_told(response))
            streamed = Counter(each for event in events for each in as_streamed(event, account))
            self.expect(told == streamed, "events-differ", "for", account, "it lacks", list(told - streamed)[:3], "and adds", list(streamed - told)[:3])


def as_told(response: Message) -> list[tuple[object, ...]]:
    if response["is"] == "OrderFilled":
        return [("fill", *map(response.get, ("sequence", "executionId", "side", "liquidity", "price", "quantity", "proceeds", "fee")))]
    if response["is"] == "Liquidated":
        return [("liquidation", *map(response.get, ("sequence", "quantity", "penalty", "insurancePaid")))]
    if response["is"] == "BalanceChanged" and response["cause"] != "Statement" and response["amount"]:
        return [(response["cause"], response["sequence"], response["amount"])]
    return []


def as_streamed(event: Message, account: int) -> list[tuple[object, ...]]:
    decimals = 4 if event.get("asset") in ("CASH", "COIN") else 6
    if event["type"] == "fill" and event["account"] == account:
        return [("fill", event["sequence"], int(event["execution"]), event["side"], event["liquidity"], atoms(event["price"], 2), atoms(event["quantity"], 2),
                 atoms(event["proceeds"], decimals), atoms(event["fee"], decimals))]
    if event["type"] == "liquidation" and event["account"] == account:
        return [("liquidation", event["sequence"], atoms(event["quantity"], 2), atoms(event["penalty"], decimals), atoms(event["insurancePaid"], decimals))]
    if event["type"] == "transfer" and account in (event["from"], event["to"]) and atoms(event["amount"], decimals):
        return [(event["kind"], event["sequence"], atoms(event["amount"], decimals) * (1 if event["to"] == account else -1))]
    return []
