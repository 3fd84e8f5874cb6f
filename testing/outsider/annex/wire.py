"""Connections of the binary protocols, which fail over as docs/protocol.md advises, and record all that they send and get."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import json
import ssl
import time
from collections import deque
from typing import TextIO

from codec import Message, decode, encode
from market import PASSWORD

CRC_TABLE = [functools.reduce(lambda crc, _: crc >> 1 ^ 0x82F63B78 * (crc & 1), range(8), byte) for byte in range(256)]
FINAL_NOTICES = ("gone", "history_lost", "in_the_future", "not_authorized", "protocol_error")


def packet(payload: bytes) -> bytes:
    return len(payload).to_bytes(2, "big") + payload


def with_sum(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return data + packet(b"+sum=%08x" % (crc ^ 0xFFFFFFFF))


class Venue:
    def __init__(self, options: dict[str, str], output: TextIO) -> None:
        self.options, self.output = options, output
        self.tls = ssl.create_default_context(cafile=options["trust"]) if options["trust"] else None

    def addresses(self, port: str) -> list[list[str]]:
        return [address.split("/")[1:] for address in self.options[port].split(",")]

    def record(self, kind: str, who: int, message: Message, number: int = 0) -> None:
        self.output.write(json.dumps({"kind": kind, "at": time.time_ns(), "who": who, "number": number, "message": message}) + "\n")


class Connection(asyncio.Protocol):
    port, password = "", PASSWORD

    def __init__(self, venue: Venue, session: int) -> None:
        self.venue, self.session, self.timeline = venue, session, ""
        self.transport: asyncio.Transport | None = None
        self.unread, self.heard, self.is_ready, self.has_given_up = b"", 0.0, False, False
        self.task = asyncio.create_task(self.keep_connected())

    async def keep_connected(self) -> None:
        addresses = self.venue.addresses(self.port)
        for turn in itertools.takewhile(lambda _: not self.has_given_up, itertools.count(self.session)):
            host, port = addresses[turn % len(addresses)]
            with contextlib.suppress(OSError, asyncio.TimeoutError):
                self.transport = await asyncio.wait_for(self.dial(host, int(port)), 1)
                self.unread, self.heard = b"", time.monotonic()
                self.transport.write(self.sealed(b""))
                self.write(f"L{self.session:<6}{self.password:<10}{self.position()}".encode())
                for beat in itertools.takewhile(lambda _: self.is_alive(), itertools.count(1)):
                    await asyncio.sleep(0.05)
                    if beat % 20 == 0:
                        self.write(b"R")
            self.hang_up()
            await asyncio.sleep(0.02)

    async def dial(self, host: str, port: int) -> asyncio.Transport:
        return (await asyncio.get_running_loop().create_connection(lambda: self, host, port, ssl=self.venue.tls))[0]

    def sealed(self, data: bytes) -> bytes:
        return data if self.venue.tls else with_sum(data)

    def is_alive(self) -> bool:
        return self.transport is not None and not self.transport.is_closing() and time.monotonic() - self.heard < self.patience_seconds()

    def hang_up(self) -> None:
        if self.transport:
            self.transport.abort()
        self.transport, self.is_ready = None, False

    def write(self, payload: bytes) -> None:
        if self.transport and not self.transport.is_closing():
            self.transport.write(self.sealed(packet(payload)))

    def data_received(self, data: bytes) -> None:
        data, at = self.unread + data, 0
        while self.transport and at + 2 <= len(data) and (end := at + 2 + int.from_bytes(data[at:at + 2], "big")) <= len(data):
            kind, payload, at = data[at + 2:at + 3], data[at + 3:end], end
            if kind != b"+":
                self.heard = time.monotonic()
            if kind == b"S":
                self.on_message(decode(payload))
            elif kind == b"A":
                self.on_accepted(payload[:10].decode(), int(payload[10:]))
            elif kind == b"+" and not payload.startswith(b"sum="):
                self.on_notice(payload.decode())
        self.unread = data[at:]

    def on_notice(self, text: str) -> None:
        if text.startswith(FINAL_NOTICES):
            self.has_given_up = True
            self.venue.record("turned away", self.session, {"port": self.port, "text": text})

    def patience_seconds(self) -> float:
        return 1

    def position(self) -> str:
        return f"{0:>30}"

    def on_accepted(self, timeline: str, first: int) -> None:
        raise NotImplementedError

    def on_message(self, message: Message) -> None:
        raise NotImplementedError


class Session(Connection):
    port = "orders"

    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(venue, session)
        self.pending: deque[Message] = deque()
        self.next_id, self.next_response, self.epoch = 1, 1, 0

    def send(self, request: Message) -> int:
        request["clientOrderId"] = self.next_id
        self.next_id += 1
        if not self.pending and self.is_ready:
            self.heard = time.monotonic()
        self.pending.append(request)
        self.venue.record("request", self.session, request)
        if self.is_ready:
            self.write(b"U" + encode(request))
        return self.next_id - 1

    def is_settled(self) -> bool:
        return self.has_given_up or self.is_ready and not self.pending

    def read_back(self) -> None:
        self.hang_up()
        self.next_response = 1

    def patience_seconds(self) -> float:
        return 2.5 if self.is_ready and not self.pending else 0.7 if self.is_ready else 1

    def position(self) -> str:
        self.epoch = 0
        return f"{self.timeline:>10}{self.next_response:>20}"

    def on_accepted(self, timeline: str, first: int) -> None:
        if self.timeline not in ("", timeline):
            for request in self.pending:
                request.update(dict.fromkeys(request.keys() & {"deadline", "observedAt"}, 1))
        self.timeline, self.next_response = timeline, first
        self.venue.record("resumed", self.session, {"timeline": timeline}, first)

    def on_notice(self, text: str) -> None:
        super().on_notice(text)
        if text.startswith("logged_in"):
            self.epoch = int(text.split()[1])
        elif text.startswith("ask_others"):
            self.hang_up()

    def on_message(self, message: Message) -> None:
        self.venue.record("response", self.session, message, self.next_response)
        self.next_response += 1
        if self.pending and message["clientOrderId"] == self.pending[0]["clientOrderId"]:
            self.pending.popleft()
        if message["is"] == "LoggedIn" and message["epoch"] == self.epoch:
            self.is_ready, self.next_id = True, max(self.next_id, message["nextClientOrderId"])
            for request in self.pending:
                self.write(b"U" + encode(request))


class Feed(Connection):
    port = "feeds"

    def __init__(self, venue: Venue, session: int, books: tuple[int, ...]) -> None:
        super().__init__(venue, session)
        self.last, self.timelines = dict.fromkeys(books, 0), dict.fromkeys(books, 0)

    def on_accepted(self, timeline: str, first: int) -> None:
        self.timeline = timeline
        for book, last in self.last.items():
            self.write(b"U" + encode({"is": "Subscribe", "instrumentId": book, "view": "Orders", "fromNumber": last + 1, "timeline": self.timelines[book]}))

    def on_message(self, message: Message) -> None:
        if message["is"] == "Subscribed":
            self.timelines[message["instrumentId"]] = int(self.timeline, 16)
        elif "number" in message:
            self.last[message["instrumentId"]] += 1
            self.venue.record("feed", message["instrumentId"], message, self.last[message["instrumentId"]])
        else:
            self.venue.record("turned away", self.session, message)


class Asker(Connection):
    """Asks for its account's open orders."""
    port = "queries"

    def __init__(self, venue: Venue, session: int) -> None:
        super().__init__(venue, session)
        self.reports: list[Message] = []

    def ask(self) -> None:
        if self.is_ready:
            self.is_ready, self.reports = False, []
            self.write(b"U" + encode({"is": "OrdersQuery", "queryId": 1}))

    def on_accepted(self, timeline: str, first: int) -> None:
        self.is_ready = True

    def on_message(self, message: Message) -> None:
        self.is_ready = message["is"] != "OrderReport"
        if message["is"] == "QueryAnswered":
            self.venue.record("orders", self.session, message | {"reports": self.reports})
        self.reports.append(message)
