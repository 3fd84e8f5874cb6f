"""The local cluster that is attacked, the sessions that are opened on it, and a blocking client."""

import json
import os
import socket
import ssl
import sys
import time
import tomllib
import urllib.request
from collections import deque
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "audit"))
import wire  # noqa: E402

DIRECTORY = Path(os.environ.get("MERIDIAN_CLUSTER", ".meridian"))
CONFIG = tomllib.loads((DIRECTORY / "cluster.toml").read_text())
NODES = CONFIG["node"]
FRONT_END = next(node for node in NODES if "orders" in node["roles"])
PORTS = {role: FRONT_END["port"] + offset for role, offset in dict(orders=2, feeds=4, queries=5, clearing=6).items()}
TLS = ssl.create_default_context(cafile=DIRECTORY / "keys/authorities/nodes.pem") if "keys" in CONFIG else None

# Attacks come from a loopback address, so they cannot leave this machine.
HONEST_ADDRESS, HOSTILE_ADDRESS = "0.0.0.0", "127.0.0.2"
QUIET_BOOK, BUSY_BOOK = 1, 2
STEADY, BURSTING, MAKER, READER, ARCHIVED = range(100, 105)
RETURNING = range(110, 150)
LIMITED, UNLIMITED = range(200, 204), range(210, 214)
CLEARING_FIRM = 300

MassCancel = wire.message(4, "MassCancel", "clientOrderId instrumentId:h")
MassCancelled = wire.message(107, "MassCancelled", wire.RESPONSE + "count:i unfinished:B")
Unsubscribe = wire.message(201, "Unsubscribe", "instrumentId:h")
AccountQuery = wire.message(230, "AccountQuery", "queryId minSequence accountId:i")
ReferenceQuery = wire.message(231, "ReferenceQuery", "queryId minSequence")
QUERY_ANSWERED, SNAPSHOT_START, SNAPSHOT_END = 240, 213, 215


def status(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=TLS))
    return json.load(opener.open(f"{'https' if TLS else 'http'}://127.0.0.1:{node['port']}/status", timeout=10))


def connect(role, source=HOSTILE_ADDRESS, secure=True):
    plain = socket.socket()
    plain.settimeout(5)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    plain.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT: no search for a free port.
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
    plain.bind((source, 0))
    plain.connect((FRONT_END["host"], PORTS[role]))
    return TLS.wrap_socket(plain, server_hostname="127.0.0.1") if TLS and secure else plain


def login(session, first=0, password=None):
    return wire.soup(b"L", f"{session:<6}{password or wire.password(session):<10}{'':>10}{first:>20}".encode())


def request(message):
    return wire.soup(b"U", wire.encode(message))


def bid(id, book, resting=False, deadline=0, below=0):
    """Far from the market, so it never trades."""
    price, quantity = (5_900_000, 100_000) if book == QUIET_BOOK else (295_000, 10)
    return wire.NewOrder(id, deadline, book, 1, 1, 1 if resting else 2, 0, 0, price - below, quantity, 0)


def template(packet):
    return int.from_bytes(packet[3:5], "little") if packet[:1] == b"S" else None


def field(packet, offset):
    return int.from_bytes(packet[9 + offset:17 + offset], "little")


class Client:
    def __init__(self, role, session, source=HONEST_ADDRESS, first=0, password=None):
        self.socket, self.packets, self.rest, self.notice = connect(role, source), deque(), b"", b""
        self.socket.sendall(login(session, first, password))
        while (packet := self.read())[:1] != b"A":
            pass
        self.number = int(packet[11:]) - 1
        if role == "orders" and first == 0:
            self.next_id = field(self.await_message(wire.LoggedIn.template), 24)

    def read(self):
        while not self.packets:
            data = self.socket.recv(1 << 18)
            if not data:
                raise ConnectionError(self.notice.decode())
            packets, self.rest = wire.split_soup(self.rest + data)
            self.packets.extend(packets)
        packet = self.packets.popleft()
        if packet[:1] == b"+":
            self.notice = packet[1:]
        elif packet[:1] == b"S":
            self.number += 1
        return packet

    def await_message(self, *templates):
        while template(packet := self.read()) not in templates:
            pass
        return packet

    def trade(self, make, count=1):
        """Sends so many requests at once, and returns the last outcome."""
        self.socket.sendall(b"".join(request(make(self.next_id + index)) for index in range(count)))
        self.next_id += count
        while (packet := self.read())[:1] != b"S" or field(packet, 16) != self.next_id - 1:
            pass
        return packet


def open_sessions():
    """It does nothing new on a cluster that has them."""
    passwords = dict(line.split("=", 1) for line in (DIRECTORY / "passwords").read_text().split())
    operator = Client("orders", 1, password=passwords["1"])
    for session in [*range(STEADY, ARCHIVED + 1), *RETURNING, *LIMITED, *UNLIMITED]:
        rate = 1_000 if session in LIMITED else 0
        operator.trade(lambda id: wire.OpenAccount(id, session, 0, 10_000, 0))
        operator.trade(lambda id: wire.OpenSession(id, session, 1, session, 0, rate, 1_000, wire.credential(session), 0))
        operator.trade(lambda id: wire.Deposit(id, session, 1, 10**14, 10**9 + session))
    operator.trade(lambda id: wire.OpenSession(id, CLEARING_FIRM, 4, 0, 0, 0, 1, wire.credential(CLEARING_FIRM), 0))


def make_history(messages):
    """Enough responses and feed messages that the oldest have left the replicas' memory."""
    for session, count in ((ARCHIVED, 2_000), *((thief, messages // len(UNLIMITED)) for thief in UNLIMITED)):
        trader = Client("orders", session)
        while trader.number < count:
            assert template(trader.trade(lambda id: bid(id, BUSY_BOOK, True), 2_000)) == wire.OrderAccepted.template
            trader.trade(lambda id: MassCancel(id, BUSY_BOOK))
            time.sleep(0.04)
