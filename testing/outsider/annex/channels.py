"""Sessions that share their connections, as docs/shared-connections.md says. They send too little ever to run out of credit."""

from __future__ import annotations

import asyncio
import time

from wire import Session, Venue, packet, with_sum

BYTES_A_CREDIT, SILENT_SECONDS = 16_384, 1.5


class Channel(asyncio.Transport):
    def __init__(self, link: Link, number: int, session: Session) -> None:
        super().__init__()
        self.link, self.number, self.session, self.handled = link, number, session, 0

    def is_closing(self) -> bool:
        return self.number not in self.link.channels

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self.is_closing():
            self.link.write(self.link.naming(self.number) + bytes(data))

    def abort(self) -> None:
        self.write(packet(b"X"))
        self.link.channels.pop(self.number, None)
        if self.link.transport and not self.link.channels:
            self.link.transport.abort()

    def deliver(self, data: bytes) -> None:
        self.session.data_received(data)
        self.handled += len(data)
        if self.handled >= BYTES_A_CREDIT:
            self.handled -= BYTES_A_CREDIT
            self.write(packet(b"K"))


class Link(asyncio.Protocol):
    def __init__(self, venue: Venue, host: str, port: int) -> None:
        self.venue, self.unread, self.heard = venue, b"", time.monotonic()
        self.transport: asyncio.Transport | None = None
        self.channels: dict[int, Channel] = {}
        self.opened, self.granted, self.named, self.speaking, self.is_lost = 0, 0, 1, 1, False
        self.answered = asyncio.Event()
        self.task = asyncio.create_task(self.connect(host, port))

    async def connect(self, host: str, port: int) -> None:
        try:
            self.transport = (await asyncio.get_running_loop().create_connection(lambda: self, host, port, ssl=self.venue.tls))[0]
            self.write(b"")
            self.write(packet(b"+share 0 ?"))
        except OSError as error:
            self.connection_lost(error)

    def connection_lost(self, error: Exception | None) -> None:
        self.channels, self.is_lost = {}, True
        self.answered.set()

    def has_room(self) -> bool:
        return not self.is_lost and time.monotonic() - self.heard < SILENT_SECONDS and (self.opened < self.granted or not self.answered.is_set())

    async def open(self, session: Session) -> Channel:
        await self.answered.wait()
        if not self.has_room():
            raise ConnectionError("no channel was granted")
        self.opened += 1
        channel = self.channels[self.opened] = Channel(self, self.opened, session)
        if name := self.naming(self.opened):
            self.write(name)
        return channel

    def naming(self, number: int) -> bytes:
        last, self.named = self.named, number
        return b"" if number == last else packet(b"C" + number.to_bytes(8, "big"))

    def write(self, data: bytes) -> None:
        if self.transport and not self.transport.is_closing():
            self.transport.write(data if self.venue.tls else with_sum(data))

    def data_received(self, data: bytes) -> None:
        data, at, self.heard = self.unread + data, 0, time.monotonic()
        while at + 2 <= len(data) and (end := at + 2 + int.from_bytes(data[at:at + 2], "big")) <= len(data):
            self.on_packet(data[at + 2:at + 3], data[at + 3:end])
            at = end
        self.unread = data[at:]

    def on_packet(self, kind: bytes, payload: bytes) -> None:
        if kind == b"G":
            self.granted = int.from_bytes(payload, "big")
            self.answered.set()
        elif kind == b"C":
            self.speaking = int.from_bytes(payload, "big")
        elif kind == b"X":
            self.channels.pop(self.speaking, None)
        elif kind != b"K" and not (kind + payload).startswith(b"+sum=") and self.speaking in self.channels:
            self.channels[self.speaking].deliver(packet(kind + payload))


class SharingSession(Session):
    links: dict[tuple[str, int], Link] = {}

    async def dial(self, host: str, port: int) -> asyncio.Transport:
        if (host, port) not in self.links or not self.links[host, port].has_room():
            self.links[host, port] = Link(self.venue, host, port)
        channel = await self.links[host, port].open(self)
        self.venue.record("channel", self.session, {}, channel.number)
        return channel

    def sealed(self, data: bytes) -> bytes:
        return data
