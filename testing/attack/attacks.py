"""Each attack runs in four processes, numbered 0 to 3, for as long as `going()` is true. It returns how often it struck."""

import itertools
import os
import random
import ssl
import struct
import time
from collections import deque
from contextlib import suppress

import fix
import venue
import wire
from venue import BUSY_BOOK, HOSTILE_ADDRESS, LIMITED, UNLIMITED, Client, connect, request

HEARTBEAT = wire.soup(b"R")
ALL = {}


def attack(*roles):
    def register(function):
        for role in roles:
            ALL[f"{role}-{function.__name__.replace('_', '-')}"] = lambda *rest, role=role: function(role, *rest)
    return register


def one_of_a_few_addresses():
    """A single one runs short of ports, which would slow the attacker down."""
    return f"127.0.0.{random.randint(2, 17)}"


def any_address():
    return f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.{random.randint(1, 250)}"


def flood(role, going, first_bytes, held=4_500, secure=True, source=one_of_a_few_addresses):
    """Connects as fast as it can, sends what the socket takes, and never reads."""
    sockets, count = deque(), 0
    while going():
        with suppress(OSError):
            sockets.append(connect(role, source(), secure))
            sockets[-1].setblocking(False)
            count += 1
            sockets[-1].send(first_bytes())
        if len(sockets) > held:
            sockets.popleft().close()
    return count


def pump(going, sockets, data):
    """Sends the same bytes over and over on each socket, and throws away whatever comes."""
    sent, received, sink = {socket: 0 for socket in sockets}, 0, bytearray(1 << 20)
    for socket in sockets:
        socket.setblocking(False)
    while going():
        for socket in sockets:
            with suppress(OSError):
                sent[socket] += socket.send(data[sent[socket] % len(data):])
            with suppress(OSError):
                received += socket.recv_into(sink)
        time.sleep(0.001)
    return (received + sum(sent.values())) >> 20


def places(role, session, count):
    clients = []
    with suppress(OSError):
        while len(clients) < count:
            clients.append(Client(role, session, HOSTILE_ADDRESS).socket)
    return clients


def wrong_login(role):
    session = random.randrange(1_000_000)
    if role == "clearing":
        return fix.encode(fix.LOGON, 1, {fix.HEARTBEAT_SECONDS: 30, fix.USERNAME: session, fix.PASSWORD: "guess"})
    return venue.login(session, password="guess")


@attack("orders")
def nothing(role, number, going):
    while going():
        time.sleep(0.1)
    return 0


@attack("orders", "feeds")
def idle_sockets(role, number, going):
    return flood(role, going, lambda: b"", secure=False)


@attack("orders", "feeds")
def volleys(role, number, going):
    """Connections that are gathered slowly all speak and close in the same instant."""
    count = 0
    while going():
        sockets, instant = [], (time.monotonic() // 2 + 1) * 2
        while len(sockets) < 4_500 and time.monotonic() < instant:
            with suppress(OSError):
                sockets.append(connect(role, one_of_a_few_addresses()))
            time.sleep(0.001 * (len(sockets) % 8 == 0))
        time.sleep(max(0, instant - time.monotonic()))
        for socket in sockets:
            with suppress(OSError):
                socket.send(HEARTBEAT * 60 + wire.soup(b"?"))
        count += len(sockets)
    return count


@attack("orders", "feeds")
def handshakes(role, number, going):
    """Only for a cluster with keys. The same ClientHello costs the attacker nothing."""
    hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="127.0.0.1").do_handshake()
    data = hello.read()
    return flood(role, going, lambda: data, secure=False)


@attack("orders", "feeds")
def unfinished_packets(role, number, going):
    return flood(role, going, lambda: b"\xff\xff+" + bytes(65_000))


@attack("orders", "feeds", "queries")
def heartbeats(role, number, going):
    return flood(role, going, lambda: HEARTBEAT * 999)


@attack("orders", "feeds")
def debug_packets(role, number, going):
    data, megabytes = memoryview(wire.soup(b"+", bytes(65_000)) * 16), 0
    while going():
        until = time.monotonic() + 2
        megabytes += pump(lambda: going() and time.monotonic() < until, [connect(role) for _ in range(250)], data)
    return megabytes


@attack("orders", "feeds", "queries", "clearing")
def wrong_passwords(role, number, going):
    return flood(role, going, lambda: wrong_login(role))


@attack("orders", "feeds")
def wrong_passwords_from_everywhere(role, number, going):
    return flood(role, going, lambda: wrong_login(role), source=any_address)


@attack("orders", "feeds", "queries", "clearing")
def junk(role, number, going):
    """Valid openings with a few bytes changed. A thread that throws ends its process."""
    def garbled():
        data = bytearray(wrong_login(role) if role == "clearing" else venue.login(LIMITED[number], random.randrange(3)))
        for _ in range(random.randint(1, 3)):
            data[random.randrange(len(data))] = random.choice(b"\0\1\xff\x80 -=09")
        return bytes(data) + os.urandom(random.choice((0, 0, 50)))
    return flood(role, going, garbled, held=200)


@attack("orders", "feeds", "queries")
def junk_requests(role, number, going):
    extremes, count = (0, 1, 2, -1, 1_023, 1_024, 2**15, 2**31 - 1, -2**31, 2**63 - 1, -2**63), 0
    templates = dict(orders=(1, 2, 3, 4, 5, 23, 40), feeds=(200, 201), queries=(230, 231, 232))[role]
    while going():
        with suppress(OSError):
            client = Client(role, UNLIMITED[number], HOSTILE_ADDRESS)
            for index in range(100):
                body = struct.pack("<q", client.next_id + index) if role == "orders" else b""
                body += struct.pack("<hB", random.choice(extremes[:6]), random.randrange(5)) if role == "feeds" else b""
                body += struct.pack("<6q", *random.choices(extremes, k=6))[:random.choice((8, 20, 32, 39, 39, 48))]
                client.socket.sendall(wire.soup(b"U", wire.HEADER.pack(len(body), random.choice(templates), 7, 2) + body))
                count += 1
            time.sleep(0.05)
    return count


@attack("orders", "feeds", "queries")
def logins(role, number, going):
    return flood(role, going, lambda: venue.login(UNLIMITED[number]))


@attack("orders")
def resumes(role, number, going):
    return flood(role, going, lambda: venue.login(UNLIMITED[number], random.randint(1, 100_000)))


@attack("orders")
def resumes_from_the_future(role, number, going):
    """While the session has a connection, each is checked again and again."""
    holder = Client(role, UNLIMITED[number], HOSTILE_ADDRESS)
    return flood(role, going, lambda: venue.login(UNLIMITED[number], 10**12)) if holder else 0


def send_requests(session, going, make):
    """As fast as the front end reads. `make` has one ID and no other changing field."""
    trader, sink, unsent, count = Client("orders", session, HOSTILE_ADDRESS), bytearray(1 << 20), b"", 0
    patterns = [request(make(index)) for index in range(1_024)]
    trader.socket.setblocking(False)
    while going():
        if not unsent:
            ids = range(trader.next_id + count, trader.next_id + count + len(patterns))
            unsent = b"".join([one[:11] + id.to_bytes(8, "little") + one[19:] for id, one in zip(ids, patterns)])
            count += len(patterns)
        try:
            unsent = unsent[trader.socket.send(unsent):]
        except OSError:
            time.sleep(0.001)
        with suppress(OSError):
            trader.socket.recv_into(sink)
    return count


@attack("orders")
def over_the_limit(role, number, going):
    return send_requests(LIMITED[number], going, lambda index: venue.bid(0, BUSY_BOOK))


@attack("orders")
def own_sheds(role, number, going):
    return send_requests(UNLIMITED[number], going, lambda index: wire.Shed(0))


@attack("orders")
def overload(role, number, going):
    return send_requests(UNLIMITED[number], going, lambda index: venue.bid(0, BUSY_BOOK))


@attack("orders")
def expired_orders(role, number, going):
    """Late requests get long turns and cheap credits, and so do the cancels behind them."""
    return send_requests(UNLIMITED[number], going,
                         lambda index: venue.MassCancel(0, 0) if index % 8 else venue.bid(0, BUSY_BOOK, deadline=1))


@attack("feeds")
def old_history(role, number, going):
    return history(number, going, lambda newest: 1)


@attack("feeds")
def recent_history(role, number, going):
    return history(number, going, lambda newest: max(1, newest - 400_000))


def history(number, going, start):
    probe = Client("feeds", UNLIMITED[number], HOSTILE_ADDRESS)
    probe.socket.sendall(request(wire.Subscribe(BUSY_BOOK, 1, 0)))
    first = start(venue.field(probe.await_message(venue.SNAPSHOT_START), 18))
    sockets = places("feeds", LIMITED[number], 32)
    for index, socket in enumerate(sockets):
        socket.sendall(request(wire.Subscribe(BUSY_BOOK, 1 + index % 2, first)))
    return pump(going, sockets, HEARTBEAT)


@attack("feeds")
def subscriptions(role, number, going):
    """To every book that could exist, from a snapshot and from its start, over and over."""
    steps = itertools.product((0, 1), range(2, 1_024))
    data = b"".join(request(venue.Unsubscribe(book)) + request(wire.Subscribe(book, 1, first)) for first, book in steps)
    return pump(going, places(role, LIMITED[number], 32), data)


@attack("feeds")
def deep_snapshots(role, number, going):
    """Of 40,000 orders at one price, which a replica reads in one look."""
    trader = Client("orders", UNLIMITED[number], HOSTILE_ADDRESS)
    for _ in range(5):
        trader.trade(lambda id: venue.bid(id, BUSY_BOOK, True), 2_000)
    data = b"".join(request(wire.Subscribe(BUSY_BOOK, view, 0)) + request(venue.Unsubscribe(BUSY_BOOK)) for view in (1, 2, 3))
    megabytes = pump(going, places(role, LIMITED[number], 32), data)
    Client("orders", UNLIMITED[number], HOSTILE_ADDRESS).trade(lambda id: venue.MassCancel(id, 0))
    return megabytes


@attack("queries")
def listings(role, number, going):
    return pump(going, places(role, LIMITED[number], 16), request(venue.ReferenceQuery(1, 0)) * 10)
