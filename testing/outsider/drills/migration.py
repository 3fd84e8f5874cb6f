"""Release 0.2.0 is killed under load and migrated, while its own clients keep running (promise 98).

    migration.py OLD_RELEASE"""

from __future__ import annotations

import contextlib
import random
import re
import struct
import sys
import threading
import time
from collections import Counter, defaultdict
from decimal import Decimal
from pathlib import Path

from readers import causes, follow, is_whole, lines, newest
from soup import ADDED, TRADE, Change, Connection, read_feed, template_of
from venue import Venue, drill, expect, within

LOGGED_IN, FILLED, SPOT, PERPETUAL = 100, 104, 1, 3
READERS = ["quickfixj", "library-Orders", "library-Levels", "library-Conflated", "nameless"]


class Trader(threading.Thread):
    """Keeps twenty requests on their way, and remembers every response."""

    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(daemon=True)
        self.venue, self.session, self.random, self.trading = venue, session, random.Random(session), True
        self.responses: list[bytes] = []
        self.requests: list[tuple[int, bytes]] = []
        self.mistakes: list[object] = []
        self.answered = 0

    def connect(self, first: int) -> Connection:
        return Connection(self.random.choice(self.venue.addresses["orders"]), self.session, self.venue.password(self.session), first)

    def invent(self) -> tuple[int, bytes]:
        request_id, side = len(self.requests) + 1, self.random.randint(1, 2)
        if request_id > 2000 and self.random.random() < 0.4:
            return 2, struct.pack("<qq", request_id, request_id - self.random.randint(1, 2000))
        price = 6_000_000 + self.random.randint(-8, 60) * (100 if side == 2 else -100)
        return 1, struct.pack("<qqhBBBBBqq", request_id, 0, self.random.choice([SPOT, PERPETUAL]), side, 1, 1, 0, 0, price, self.random.randint(2, 9) * 10_000)

    def run(self) -> None:
        while self.trading or self.answered < len(self.requests):
            time.sleep(0.2)
            with contextlib.suppress(OSError), contextlib.closing(self.connect(len(self.responses) + 1)) as connection:
                self.trade(connection)

    def trade(self, connection: Connection) -> None:
        epoch, sent = None, None
        while self.trading or self.answered < len(self.requests):
            kind, message = connection.receive()
            if kind == b"+" and message.startswith(b"logged_in"):
                epoch = int(message.split()[1])
            elif kind == b"+" and message.startswith((b"gone", b"in_the_future", b"history_lost", b"not_authorized", b"protocol_error", b"skipped_id")):
                self.mistakes.append(message)
            elif kind == b"S":
                self.note(message)
                if template_of(message) == LOGGED_IN and struct.unpack_from("<i", message, 44)[0] == epoch:
                    sent = self.answered
            while sent is not None and sent < self.answered + 20 and (self.trading or sent < len(self.requests)):
                if sent == len(self.requests):
                    self.requests.append(self.invent())
                    time.sleep(0.001)
                connection.request(*self.requests[sent])
                sent += 1

    def note(self, response: bytes) -> None:
        self.responses.append(response)
        request_id, next_id = struct.unpack_from("<qq", response + bytes(8), 24)
        if request_id not in (0, self.answered + 1) or template_of(response) == LOGGED_IN and next_id != self.answered + 1:
            self.mistakes.append(response.hex())
        self.answered = request_id or self.answered

    def read_back(self) -> list[bytes]:
        again: list[bytes] = []
        with contextlib.closing(self.connect(1)) as connection:
            while True:
                kind, message = connection.receive()
                again += [message] * (kind == b"S")
                if len(again) > len(self.responses) and template_of(again[-1]) == LOGGED_IN:
                    return again


def is_in_priority(feed: list[Change]) -> bool:
    """Every trade takes the first order at the best price, and every level adds up."""
    levels: dict[int, dict[int, dict[int, int]]] = {1: defaultdict(dict), 2: defaultdict(dict)}
    for change in (change for change in feed if change.order_id):
        side = levels[change.side]
        queue = side[change.price]
        if change.template == TRADE and (change.price, change.order_id) != ((max if change.side == 1 else min)(side), next(iter(queue), 0)):
            return False
        queue[change.order_id] = queue.get(change.order_id, 0) + (change.quantity if change.template == ADDED else -change.quantity)
        if not queue[change.order_id]:
            del queue[change.order_id]
        if sum(queue.values()) != change.level:
            return False
        if not queue:
            del side[change.price]
    return True


def judge(venue: Venue, trader: Trader, migrated: float) -> None:
    name = f"session {trader.session}"
    expect(not trader.is_alive() and not trader.mistakes, f"{name} has one outcome for each request", trader.mistakes[:3] or len(trader.requests))
    venue("cancel", "--all", "-s", trader.session)
    again = trader.read_back()
    expect(again[:len(trader.responses)] == trader.responses, f"{name} reads the same responses again", len(trader.responses))
    fills = [struct.unpack_from("<q16xqhBxqq", response, 16) for response in again if template_of(response) == FILLED]
    expect(min(fills)[0] < migrated * 1e9 < max(fills)[0], f"{name} has traded before and after", len(fills))
    account = venue("account", "-s", trader.session)
    for book, symbol, opening in (SPOT, "BTC", 10), (PERPETUAL, "BTC-PERP", 0):
        bought = sum(quantity * (3 - 2 * side) for _, _, instrument, side, _, quantity in fills if instrument == book)
        held = re.findall(r"^ *([\d.]+) BTC " if book == SPOT else r"^BTC-PERP +(-?[\d.]+)", account, re.MULTILINE) or ["0"]
        expect(Decimal(held[0]) == opening + Decimal(bought).scaleb(-8), f"{name} holds the {symbol} that its fills say", held[0])
    time.sleep(3)
    reported = Counter("-".join(line.split()[2].split("-")[:2]) for line in lines(venue, "readers", "quickfixj", "data"))
    expect(all(reported[f"{execution}-{side}"] == 1 for _, execution, _, side, _, _ in fills), f"the firm has had each fill of {name} once")


def main(venue: Venue, old_release: Path) -> None:
    venue.launcher = old_release / "meridian"
    venue.up("--traders", "--set", "SEGMENT_MB=1,SNAPSHOT_EVERY_MESSAGES=10000")
    follow(venue, "readers", dict.fromkeys(READERS, 11) | {"quickfixj": 3}, old_release)
    traders = [Trader(venue, 11), Trader(venue, 12)]
    for trader in traders:
        trader.start()
    if not within(120, lambda: all(trader.answered > 10_000 for trader in traders) and all(newest(venue, "readers", reader) for reader in READERS)):
        raise RuntimeError(f"the old release did not trade: see {venue.work}")
    before = [read_feed(venue, book, time.time()) for book in (SPOT, PERPETUAL)]
    venue.kill("")
    venue("down")

    venue.launcher = Path("meridian").resolve()
    print(venue("migrate"), end="")
    migrated = time.time()
    venue.up("--traders")
    time.sleep(20)
    venue.kill("matching-1", "risk-1")
    venue.up()
    time.sleep(5)
    for book, earlier in zip((SPOT, PERPETUAL), before):
        feed = read_feed(venue, book, time.time())
        expect(feed[:len(earlier)] == earlier and is_in_priority(feed), f"book {book} has kept its feed and its queues", f"{len(earlier)} and {len(feed)}")
    for trader in traders:
        trader.trading = False
        trader.join(30)
    for trader in traders:
        judge(venue, trader, migrated)
    for reader in READERS:
        goes_on = newest(venue, "readers", reader) > migrated and not causes(venue, "readers", reader)
        expect(goes_on and is_whole(venue, "readers", reader), f"{reader} goes on without a gap")
    done = venue.attempt("hashes", "--replay")
    expect(done.returncode == 0, "a replay agrees", done.stdout.splitlines()[-1])


if __name__ == "__main__":
    with drill() as made:
        main(made, Path(sys.argv[1]).resolve())
