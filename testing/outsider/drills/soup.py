"""The least of docs/protocol.md and docs/market-data.md that the drills need, as a program of release 0.2.0 would speak it."""

from __future__ import annotations

import socket
import struct
from typing import NamedTuple

from venue import Venue

ADDED, REDUCED, TRADE = 151, 152, 153


class Change(NamedTuple):
    template: int
    nanos: int
    number: int
    order_id: int
    side: int
    price: int
    quantity: int
    level: int


class Connection:
    def __init__(self, address: str, session: int, password: str, first: int = 0) -> None:
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), 20)
        self.incoming = self.socket.makefile("rb")
        self.send(f"L{session:<6}{password:<10}{first:>30}".encode())

    def send(self, packet: bytes) -> None:
        self.socket.sendall(struct.pack(">H", len(packet)) + packet)

    def request(self, template: int, block: bytes) -> None:
        self.send(b"U" + struct.pack("<HHHH", len(block), template, 7, 1) + block)

    def receive(self) -> tuple[bytes, bytes]:
        length = int.from_bytes(self.incoming.read(2), "big")
        if not length or len(packet := self.incoming.read(length)) < length:
            raise ConnectionError("closed")
        return packet[:1], packet[1:]

    def close(self) -> None:
        self.incoming.close()
        self.socket.close()


def template_of(message: bytes) -> int:
    return int.from_bytes(message[2:4], "little")


def read_feed(venue: Venue, book: int, until: float) -> list[Change]:
    """From number 1 until the first change after that time."""
    connection = Connection(venue.addresses["feeds"][0], 11, venue.password(11))
    changes: list[Change] = []
    while not changes or changes[-1].nanos <= until * 1e9:
        kind, message = connection.receive()
        if kind == b"A":
            connection.request(200, struct.pack("<hBq", book, 1, 1))
        elif kind == b"S" and template_of(message) in (ADDED, REDUCED, TRADE):
            changes.append(Change(template_of(message), *struct.unpack_from("<8xq2xqqBqqq", message, 8)))
    connection.close()
    return changes
