"""Strangers, and holders of a few sessions of their own, at every port for clients. The timed clients must not suffer for it."""

import contextlib
import functools
import multiprocessing
import os
import random
import resource
import socket
import ssl
import struct
import time

from acts import act

FIRST_HOSTILE, FIRST_TRADER = 30, 100
ORDERS, FEEDS, QUERIES, CLEARING = ("orders", 2), ("feeds", 2), ("queries", 4), ("clearing", 5)
NOT_PERMITTED = 3
EXTREMES = 0, 1, 2, -1, 1023, 1024, 2**15, 2**31 - 1, -2**31, 2**63 - 1, -2**63
GOOD_TILL_CANCEL, IMMEDIATE_OR_CANCEL = 1, 2
LOWEST_BID = 6000  # Within the band, and far below the middle.
CRC_TABLE = [functools.reduce(lambda crc, _: crc >> 1 ^ 0x82F63B78 * (crc & 1), range(8), byte) for byte in range(256)]


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def with_its_sum(data: bytes) -> bytes:
    return data + b"\0\x0d+sum=%08x" % crc32c(data) if os.environ["MERIDIAN_INSECURE"] == "1" else data


def packet(kind, payload=b""):
    return with_its_sum(struct.pack(">H", len(payload) + 1) + kind + payload)


def request(template, layout, *fields):
    return packet(b"U", struct.pack("<4H" + layout, struct.calcsize("<" + layout), template, 7, 2, *fields))


def login(session, password="outsider", first=0):
    return with_its_sum(b"") + packet(b"L", f"{session:<6}{password:<10}{'':10}{first:>20}".encode())


class Attacker:
    def __init__(self, trial, number):
        self.trial, self.number, self.session = trial, number, FIRST_HOSTILE + number
        self.tls = trial.options.tls and ssl.create_default_context(cafile=trial.work / "keys/authorities/nodes.pem")

    def dial(self, port, secure=True, node=None, source=None):
        role, offset = port
        node = node or random.choice(self.trial.cluster.having(role))
        plain = socket.create_connection((node.host.address, node.port + offset), 2, (source or f"10.78.9.{1 + self.number}", 0))
        return self.tls.wrap_socket(plain, server_hostname=node.host.address) if self.tls and secure else plain

    def enter(self, port):
        """Returns the connection, its packets, and for order entry the next client order ID."""
        wire = self.dial(port)
        wire.sendall(login(self.session))
        packets = self.packets(wire)
        for kind, payload in packets:
            if kind == b"A" and port != ORDERS:
                return wire, packets, 0
            if kind == b"S" and payload[2] == 100:
                return wire, packets, struct.unpack_from("<q", payload, 32)[0]

    @staticmethod
    def packets(wire):
        stream = wire.makefile("rb")
        while len(head := stream.read(2)) == 2:
            body = stream.read(int.from_bytes(head, "big"))
            yield body[:1], body[1:]
        raise OSError("closed")


def attack(trial, behaviour, processes=4):
    """Each process repeats the behaviour until the time is up. They give way to the timed clients, whose processors they share."""
    def repeat(number):
        os.nice(10)
        random.seed(trial.options.seed * 100 + number)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        attacker = Attacker(trial, number)
        while True:
            with contextlib.suppress(OSError):
                behaviour(attacker)

    running = [multiprocessing.get_context("fork").Process(target=repeat, args=(number,), daemon=True) for number in range(processes)]
    for process in running:
        process.start()
    trial.hold(trial.options.hold * 2)
    if not all(process.is_alive() for process in running):
        raise RuntimeError("an attacker has failed")
    for process in running:
        process.kill()
        process.join()


def send_for_ever(wire, next_bytes):
    """Reads and drops what comes back, so as not to be taken for a slow reader."""
    wire.settimeout(0.001)
    unsent = b""
    while True:
        with contextlib.suppress(socket.timeout):
            unsent = unsent or next_bytes()
            unsent = unsent[wire.send(unsent):]
        with contextlib.suppress(socket.timeout):
            if not wire.recv(1 << 20):
                return


@act("hostile")
def bad_bytes_sent(trial, cluster, network):
    def behave(attacker):
        with attacker.dial(random.choice([ORDERS, FEEDS, QUERIES, CLEARING]), secure=random.random() < 0.5) as wire:
            start = random.choice([b"", login(attacker.session), b"8=FIX.4.4\x019="])
            wire.sendall(start + random.choice([random.randbytes(random.randrange(3000)), packet(b"U", random.randbytes(random.randrange(16))), b"9" * 50]))

    attack(trial, behave)


@act("hostile")
def idle_sockets_held(trial, cluster, network):
    held = []

    def behave(attacker):
        held.append(attacker.dial(random.choice([ORDERS, FEEDS, QUERIES, CLEARING]), secure=False))
        if len(held) > 4000:
            held.pop(0).close()

    attack(trial, behave)


@act("hostile")
def passwords_guessed(trial, cluster, network):
    guess_passwords(trial, lambda: None)


@act("hostile-2")
def passwords_guessed_from_many_addresses(trial, cluster, network):
    """No limit for an address is of any use against 32,000 of them."""
    guess_passwords(trial, lambda: f"10.78.{random.randrange(128, 256)}.{random.randrange(1, 255)}")


def guess_passwords(trial, source):
    """The victims are sessions that are trading, and the operator. None may lose its connection."""
    held = []

    def behave(attacker):
        held.append(wire := attacker.dial(random.choice([ORDERS, ORDERS, FEEDS, QUERIES]), source=source()))
        wire.sendall(login(random.choice([2, FIRST_TRADER + random.randrange(40)]), "guess"))
        if len(held) > 1000:
            held.pop(0).close()

    with trial.window("undisturbed", "passwords guessed"):
        attack(trial, behave)


@act("hostile")
def nothing_cancelled_without_end(trial, cluster, network):
    def behave(attacker):
        wire, _, first = attacker.enter(ORDERS)
        ids = iter(range(first, 1 << 60))
        send_for_ever(wire, lambda: b"".join(request(2, "qq", next(ids), 1) if attacker.number % 2 else request(4, "qh", next(ids), 0) for _ in range(2000)))

    attack(trial, behave)


@act("hostile")
def waste_sent_without_end(trial, cluster, network):
    def behave(attacker):
        wire, _, first = attacker.enter(ORDERS)
        ids = iter(range(first, 1 << 60))
        kinds = [lambda: packet(b"R"), lambda: packet(b"+", b"x" * 2000), lambda: request(2, "qq", 1, 1), lambda: request(77, "q1000s", next(ids), b"")]
        send_for_ever(wire, lambda: b"".join(kinds[attacker.number]() for _ in range(500)))

    attack(trial, behave)


@act("hostile")
def history_asked_for_and_never_read(trial, cluster, network):
    held = []

    def behave(attacker):
        if attacker.number % 2:
            (wire := attacker.dial(ORDERS)).sendall(login(attacker.session, first=1))
        else:
            wire, _, _ = attacker.enter(FEEDS)
            wire.sendall(b"".join(request(200, "hBq", book, 1, random.randrange(2)) for book in range(1, trial.options.books + 1)))
        held.append(wire)
        if len(held) > 20:
            held.pop(0).close()

    attack(trial, behave)


@act("hostile")
def rights_exceeded(trial, cluster, network):
    """A trader asks for a deposit, a switch of rules, an index price, another's account and the state of the venue."""
    attacker = Attacker(trial, 9)
    wire, packets, first = attacker.enter(ORDERS)
    wire.sendall(request(25, "qihqq", first, attacker.session, 1, 1000, 1 << 50) + request(30, "qB128s", first + 1, 1, b"") + request(40, "qhq", first + 2, 1, 5000))
    outcomes = (payload for kind, payload in packets if kind == b"S")
    for _, outcome in zip(range(3), outcomes):
        if outcome[2] != 102 or outcome[32] != NOT_PERMITTED:
            trial.broken.append(("trespass", f"an operator's request from a trader had the outcome {outcome.hex()}"))
    for query in request(230, "qqi", 1, 0, FIRST_TRADER), request(232, "qq", 2, 0):
        wire, packets, _ = attacker.enter(QUERIES)
        wire.sendall(query)
        if (answer := next(payload for kind, payload in packets if kind == b"S"))[2] != 241:
            trial.broken.append(("trespass", f"a trader's query {query.hex()} had the answer {answer.hex()}"))


def flood(trial, ports, first_bytes, secure=True, most=1000):
    """Connects as fast as it can, sends what the socket takes, and never reads."""
    held = []

    def behave(attacker):
        if len(held) > most:
            held.pop(0).close()
        held.append(wire := attacker.dial(port := random.choice(ports), secure))
        wire.setblocking(False)
        wire.send(first_bytes(attacker, port))

    attack(trial, behave)


def side_book(trial):
    """The record leaves it out. It follows the spot books and the two perpetuals."""
    return trial.options.books + 3


def bid(trial, order, time_in_force, deadline=0):
    """At a price that nobody takes."""
    return request(1, "qqhBBBBBqqq", order, deadline, side_book(trial), 1, 1, time_in_force, 0, 0, LOWEST_BID, 1, 0)


def fix_logon(session, password, target="MERIDIAN", more=""):
    body = f"35=A|49={session}|56={target}|34=1|52={time.strftime('%Y%m%d-%H:%M:%S', time.gmtime())}|98=0|108=30|{more}553={session}|554={password}|"
    message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
    return message + b"10=%03d\x01" % (sum(message) % 256)


@act("hostile-2")
def volleys_fired(trial, cluster, network):
    """Connections that were gathered slowly all speak and close in the same instant."""
    def behave(attacker):
        with contextlib.ExitStack() as stack:
            wires, instant = [], (time.monotonic() // 2 + 1) * 2
            while len(wires) < 4000 and time.monotonic() < instant:
                wires.append(stack.enter_context(attacker.dial(random.choice([ORDERS, FEEDS]))))
            time.sleep(max(0, instant - time.monotonic()))
            for wire in wires:
                with contextlib.suppress(OSError):
                    wire.send(volley)

    volley = packet(b"R") * 60 + packet(b"?")
    attack(trial, behave)


@act("hostile-2")
def handshakes_begun(trial, cluster, network):
    """The same ClientHello costs its sender nothing. Without tls=1 it is only junk."""
    hello = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="venue").do_handshake()
    data = hello.read()
    flood(trial, [ORDERS, FEEDS], lambda attacker, port: data, secure=False, most=4000)


@act("hostile-2")
def waste_sent_before_any_login(trial, cluster, network):
    kinds = b"\xff\xff+" + bytes(65_000), packet(b"R") * 999, packet(b"+", bytes(65_000)) * 16
    flood(trial, [ORDERS, FEEDS, QUERIES], lambda attacker, port: random.choice(kinds))


@act("hostile-2")
def logins_garbled(trial, cluster, network):
    """Wrong passwords for any session, also by FIX, and such openings with a few bytes changed. A thread that throws ends its process."""
    def garbled(attacker, port):
        data = bytearray((fix_logon if port == CLEARING else login)(random.randrange(1_000_000), "guess"))
        for _ in range(random.randrange(4)):
            data[random.randrange(len(data))] = random.choice(b"\0\1\xff\x80 -=09")
        return data

    flood(trial, [ORDERS, FEEDS, QUERIES, CLEARING], garbled)


@act("hostile-2")
def logins_repeated_without_end(trial, cluster, network):
    """With the right password. Some ask for old responses, and some for one that is yet to come."""
    flood(trial, [ORDERS, ORDERS, FEEDS, QUERIES], lambda attacker, port: login(attacker.session, first=random.choice([0, random.randrange(100_000), 10**12]) * (port == ORDERS)))


@act("hostile-2")
def extreme_requests_sent(trial, cluster, network):
    """Orders keep to the side book."""
    def behave(attacker):
        port, templates = random.choice([(ORDERS, (1, 2, 3, 4, 5, 23, 40)), (FEEDS, (200, 201)), (QUERIES, (230, 231, 232))])
        wire, _, first = attacker.enter(port)
        with wire:
            for order in range(first, first + 100):
                template, fields = random.choice(templates), struct.pack("<6q", *random.choices(EXTREMES, k=6))
                head = struct.pack("<qqh", order, 0, side_book(trial)) if template == 1 else struct.pack("<q", order)
                body = (struct.pack("<hB", random.choice(EXTREMES[:6]), random.randrange(5)) if port == FEEDS else head) + fields[:random.choice((8, 20, 29, 32, 39, 48))]
                wire.sendall(request(template, f"{len(body)}s", body))
            time.sleep(0.05)

    attack(trial, behave)


@act("hostile-2")
def orders_sent_without_end(trial, cluster, network):
    """Sound ones, the client's own Sheds, and late ones, which get long turns and cheap credits as do the cancels behind them."""
    def behave(attacker):
        wire, _, first = attacker.enter(ORDERS)
        ids = iter(range(first, 1 << 60))
        late = lambda order: request(4, "qh", order, 0) if order % 8 else bid(trial, order, IMMEDIATE_OR_CANCEL, deadline=1)
        make = [lambda order: bid(trial, order, IMMEDIATE_OR_CANCEL), lambda order: request(5, "q", order), late][attacker.number % 3]
        send_for_ever(wire, lambda: b"".join(make(next(ids)) for _ in range(500)))

    attack(trial, behave)


@act("hostile-2")
def subscriptions_churned(trial, cluster, network):
    """To every book that could exist, from a snapshot and from its start. One attacker asks for the listings instead."""
    churn = b"".join(request(201, "h", book) + request(200, "hBq", book, 1, first) for first in (0, 1) for book in range(1, 1024))
    attack(trial, lambda attacker: ask_for_ever(attacker, *((FEEDS, churn) if attacker.number else (QUERIES, request(231, "qq", 1, 0) * 10))))


@act("hostile-2")
def deep_snapshots_asked_for(trial, cluster, network):
    """Of 40,000 orders at one price, in each view."""
    book, (wire, packets, first) = side_book(trial), Attacker(trial, 8).enter(ORDERS)
    wire.settimeout(30)
    outcomes = (payload for kind, payload in packets if kind == b"S" and struct.unpack_from("<q", payload, 24)[0])
    for start in range(first, first + 40_000, 200):
        wire.sendall(b"".join(bid(trial, order, GOOD_TILL_CANCEL) for order in range(start, start + 200)))
        if refused := [outcome for _, outcome in zip(range(200), outcomes) if outcome[2] != 103]:
            raise RuntimeError(f"the deep book could not be made: {refused[0].hex()}")
    views = b"".join(request(200, "hBq", book, view, 0) + request(201, "h", book) for view in (1, 2, 3))
    attack(trial, lambda attacker: ask_for_ever(attacker, FEEDS, views))
    wire.close()


def ask_for_ever(attacker, port, questions, connections=16):
    """On several connections at once, whose answers are read and dropped."""
    with contextlib.ExitStack() as stack:
        unsent = {stack.enter_context(attacker.enter(port)[0]): b"" for _ in range(connections)}
        while True:
            for wire, rest in unsent.items():
                wire.settimeout(0.001)
                with contextlib.suppress(socket.timeout):
                    unsent[wire] = (rest or questions)[wire.send(rest or questions):]
                with contextlib.suppress(socket.timeout):
                    if not wire.recv(1 << 20):
                        return
