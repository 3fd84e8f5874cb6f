"""Judges the record of the annex's customers and of the back office. Its checks begin with `customers-`."""

from __future__ import annotations

import functools
import itertools
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from codec import Message
from customers_market import FEES, REPEATERS, SHOP
from office_answers import OfficeAnswers
from plants import CUSTOMERS_PLANTS, OFFICE_PLANTS, Plant
from positions import Positions
from record import Record
from streams import Streams

MUST_OCCUR = ("released as Stop", "released as Trailing", "cancelled as ParentEnded", "cancelled as PositionClosed", "SetLeverage PositionOpen",
              "ExtendedOrder PositionLimit", "isolated liquidations", "answers with an isolated margin", "repeats of a rejection",
              "MoveFunds DuplicateReference", "channels beside another", "ends of records")
MUST_OCCUR_AT_THE_OFFICE = "office reads", "office sign-up 200", "office bust 200", "office reverse 200", "approvals that raced a cancel"
LEAVING_A_TAG_FREE = "NotPermitted", "SessionDisabled", "LoginEnded", "RejectedByOperator"
Pairs = list[tuple[int, int]]


def responses_of(streams: Streams, kind: str) -> list[Message]:
    return sorted((each for each in itertools.chain(*streams.responses.values()) if each["is"] == kind), key=lambda each: each["sequence"])


def check_fills(record: Record, streams: Streams) -> None:
    """A bust is in no feed."""
    terms, fills = ("executionId", "sequence", "instrumentId", "price", "quantity"), responses_of(streams, "OrderFilled")
    trades = [each for each in itertools.chain(*streams.feeds.values()) if each["is"] == "BookTrade"]
    trades += [fill for fill in fills if fill["liquidity"] == "Bust" and fill["side"] == "Buy"]
    told = Counter((fill["side"], *map(fill.get, terms)) for fill in fills)
    printed = Counter((side, *map(trade.get, terms)) for trade in trades for side in ("Buy", "Sell"))
    record.expect(told == printed, "fills-disagree", *list((told - printed) + (printed - told))[:3])
    for fill in fills:
        if fill["instrumentId"] == SHOP and fill["liquidity"] in FEES:
            record.expect(fill["fee"] == fill["price"] * fill["quantity"] * FEES[fill["liquidity"]] // 10**6, "wrong-fee", fill)


def check_repeats(record: Record, streams: Streams) -> None:
    """The first outcome under a tag is final. So is the first move under a reference that is carried out."""
    earlier: dict[object, list[str]] = defaultdict(list)
    for outcome in sorted((each for session in REPEATERS for each in streams.responses[session] if each["clientOrderId"]), key=lambda each: each["sequence"]):
        request, reason = streams.request_of(outcome), outcome["reason"] if outcome["is"] == "Rejected" else ""
        before = earlier[request.get("tag") or request.get("reference")]
        if request["is"] == "MoveFunds":
            record.expect(reason != ("" if "" in before else "DuplicateReference"), "moved-twice", request, outcome, "after", before)
        elif reason in LEAVING_A_TAG_FREE:
            continue
        elif before:
            record.counts["repeats of a rejection"] += bool(before[0])
            record.expect(reason == (before[0] or "DuplicateTag"), "outcome-not-final", request, outcome, "after", before)
        before.append(reason)


def check_ends_of_records(record: Record, streams: Streams) -> None:
    for entry in record.entries["whole"]:
        last, *following = streams.feeds[entry["who"]][entry["message"]["last"] - 1:entry["message"]["last"] + 1]
        record.counts["ends of records"] += 1
        record.expect(all(each["sequence"] > last["sequence"] for each in following), "record-not-whole", last, following)


def judge(record: Record) -> Streams:
    streams = Streams(record)
    check_fills(record, streams)
    check_repeats(record, streams)
    check_ends_of_records(record, streams)
    Positions(record, streams).check()
    if record.entries["change"]:
        OfficeAnswers(record, streams).check()
    return streams


def is_caught(directory: Path, number: int) -> bool:
    plant: Plant = [*CUSTOMERS_PLANTS, *OFFICE_PLANTS][number]
    plant.apply(record := Record(directory, "customers"))
    judge(record)
    return plant.check in record.broken


def report(directory: Path, with_plants: bool) -> tuple[Pairs, Pairs]:
    """Returns each execution with its record, and each record with what it has added to the insurance fund."""
    streams = judge(record := Record(directory, "customers"))
    has_office = (directory / "office.customers").exists()
    record.counts["channels beside another"] = sum(entry["number"] > 1 for entry in record.entries["channel"])
    for event in MUST_OCCUR + MUST_OCCUR_AT_THE_OFFICE * has_office:
        record.expect(record.counts[event], "never-tried", event)
    plants = (CUSTOMERS_PLANTS + OFFICE_PLANTS * has_office) * with_plants
    for plant, caught in zip(plants, ProcessPoolExecutor(4).map(functools.partial(is_caught, directory), range(len(plants)))):
        record.expect(caught and plant.check not in record.broken, "self-test", "not caught:", plant.fault)
        record.counts["plants"] += 1
    record.report("customers")
    return (sorted({(fill["executionId"], fill["sequence"]) for fill in responses_of(streams, "OrderFilled")}),
            [(change["sequence"], -change["amount"]) for change in responses_of(streams, "BalanceChanged")
             if change["cause"] in ("LiquidationPenalty", "InsurancePayment", "FundCap")])
