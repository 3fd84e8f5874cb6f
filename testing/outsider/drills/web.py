"""The public web API goes through a killed leader, killed front ends and an outage (promise 102). It needs Node, and `npm ci` in testing/ccxt.

Its books and trades are held against the venue's own feed, which is read from number 1 at the end."""

from __future__ import annotations

import json
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

from soup import TRADE, Change, read_feed
from venue import Venue, drill, expect, within

PRICE_PLACES, QUANTITY_PLACES = 2, 8
Book = dict[tuple[int, int], int]


def integer(decimal: str, places: int) -> int:
    return int(Decimal(decimal).scaleb(places))


def changed(book: Book, levels: dict[str, Any]) -> Book:
    news = {(side, integer(price, PRICE_PLACES)): integer(size, QUANTITY_PLACES) for side, key in ((1, "b"), (2, "a")) for price, size in levels[key]}
    return {level: size for level, size in (book | news).items() if size}


def judge(events: list[dict[str, Any]], feed: list[Change]) -> None:
    claims: list[tuple[int, Book]] = []
    runs: list[list[tuple[int, ...]]] = [[]]
    book: Book = {}
    for event in events:
        body = event["body"]
        if event["kind"] == "closed":
            runs.append([])
        elif event["kind"] == "book":
            claims.append((body["u"], changed({}, body)))
        elif event["kind"] == "message" and body.get("topic", "").startswith("orderbook"):
            book = changed(book if body["type"] == "delta" else {}, body["data"])
            claims.append((body["data"]["u"], book))
        elif event["kind"] == "message" and "topic" in body:
            runs[-1] += [(trade["T"], 2 if trade["S"] == "Buy" else 1, integer(trade["p"], PRICE_PLACES), integer(trade["v"], QUANTITY_PLACES))
                         for trade in body["data"]]
    book, applied, wrong = {}, 0, 0
    for number, claim in sorted(claims, key=lambda each: each[0]):
        while applied < len(feed) and feed[applied].number <= number:
            book[feed[applied].side, feed[applied].price] = feed[applied].level
            applied += 1
        wrong += claim != {level: size for level, size in book.items() if size}
    expect(claims and not wrong, "every book is the feed's at its number", f"{wrong} of {len(claims)} are not")
    trades = [(change.nanos // 10**6, change.side, change.price, change.quantity) for change in feed if change.template == TRADE]
    whole = [any(trades[at:at + len(run)] == run for at, trade in enumerate(trades) if trade == run[0]) for run in runs if run]
    expect(whole and all(whole), "each connection has every trade once, in order", [len(run) for run in runs if run])


def main(venue: Venue) -> None:
    def events(since: float = 0) -> list[dict[str, Any]]:
        return [event for line in (venue.work / "web").read_text().split("\n")[:-1] if (event := json.loads(line))["at"] >= since * 1000]

    def has_trades(since: float) -> bool:
        return any("publicTrade" in event["body"].get("topic", "") for event in events(since) if event["kind"] == "message")

    venue.up("--traders")
    watcher = venue.start("web", "node", Path(__file__).with_name("watch_web.mjs"), venue.addresses["web"][0])
    expect(within(60, lambda: has_trades(0)), "trades come")
    for victim in [next(name for name, status in venue.statuses().items() if status.get("leader")), "frontend-1", "frontend-2", "matching-1"]:
        began = time.time()
        venue.kill(victim)
        time.sleep(6)
        ended = [event["body"] for event in events(began) if event["kind"] in ("closed", "refused")]
        expect(has_trades(began + 4) and not ended, f"streams and requests go on when {victim} is killed", set(ended))
        venue.up()

    venue.kill("frontend")
    began = time.time()
    time.sleep(8)
    expect(any(event["kind"] == "closed" and event["body"].startswith("1013") for event in events(began)), "with no front end, streams are closed with 1013")
    expect({event["kind"] for event in events(began + 3)} & {"book", "refused"} == {"refused"}, "and no old book is served")
    venue.up("--traders")
    reopened = time.time()
    expect(within(30, lambda: has_trades(reopened)), "trades come again")
    watcher.kill()
    judge(events(), read_feed(venue, 1, time.time()))


if __name__ == "__main__":
    with drill() as made:
        main(made)
