"""Judges the annex's record:  judge.py RECORD [--plants]

It also lists the annex's executions there, and what its customers have cost the insurance fund, so that the main checker can account for both."""

from __future__ import annotations

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import customers_judge
from fix_reports import check_fix
from market import TAGGED
from once import Once
from orders import Orders
from plants import PLANTS
from record import Record
from streams import Streams
from terms import Terms
from web_answers import WebAnswers

DIRECTORY = Path(sys.argv[1])
MUST_OCCUR = ("stops released", "auctions that traded", "protections tripped", "cancelled as Expired", "cancelled as PairedOrder", "named orders entered",
              "fees lowered by a tier", "requests outside a role", "requests within a role", "MoveFunds", "orders at the band's edge", "orders beyond it")


def check_fills(record: Record, streams: Streams) -> None:
    terms = ("executionId", "sequence", "instrumentId", "price", "quantity")
    told = Counter((fill["side"], *map(fill.get, terms)) for stream in streams.responses.values() for fill in stream
                   if fill["is"] == "OrderFilled" and fill["instrumentId"] != TAGGED)
    printed = Counter((side, *map(trade.get, terms)) for book, feed in streams.feeds.items() for trade in feed
                      if trade["is"] == "BookTrade" and book != TAGGED for side in ("Buy", "Sell"))
    record.expect(told == printed, "fills-disagree", *list((told - printed) + (printed - told))[:3])


def judge(record: Record) -> Streams:
    streams = Streams(record)
    Orders(record, streams).check()
    check_fills(record, streams)
    Terms(record, streams).check()
    once = Once(record, streams)
    once.note_binary_clients()
    WebAnswers(record, once).check()
    check_fix(record, once)
    once.check()
    return streams


def is_caught(number: int) -> bool:
    PLANTS[number].apply(record := Record(DIRECTORY))
    judge(record)
    return PLANTS[number].check in record.broken


def main() -> None:
    streams = judge(record := Record(DIRECTORY))
    trades = [message for feed in streams.feeds.values() for message in feed if message["is"] == "BookTrade"]
    executions, fund = customers_judge.report(DIRECTORY, "--plants" in sys.argv) if (DIRECTORY / "binary.customers").exists() else ([], [])
    executions += [(trade["executionId"], trade["sequence"]) for trade in trades]
    (DIRECTORY / "annex-executions").write_text("".join(f"{execution} {sequence}\n" for execution, sequence in executions))
    (DIRECTORY / "annex-fund").write_text("".join(f"{sequence} {change}\n" for sequence, change in fund))
    for event in MUST_OCCUR:
        record.expect(record.counts[event], "never-tried", event)
    if "--plants" in sys.argv:
        for plant, caught in zip(PLANTS, ProcessPoolExecutor(4).map(is_caught, range(len(PLANTS)))):
            record.expect(caught and plant.check not in record.broken, "self-test", "not caught:", plant.fault)
            record.counts["plants"] += 1
    record.report("annex")


if __name__ == "__main__":
    main()
