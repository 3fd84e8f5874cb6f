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

from acts import act

FIRST_HOSTILE, FIRST_TRADER = 30, 100
ORDERS, FEEDS, QUERIES, CLEARING = ("orders", 2), ("feeds", 2), ("queries", 4), ("clearing", 5)
NOT_PERMITTED = 3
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

    def dial(self, port, secure=True):
        role, offset = port
        node = random.choice(self.trial.cluster.having(role))
        plain = socket.create_connection((node.host.address, node.port + offset), 2, (f"10.78.9.{1 + self.number}", 0))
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
    """The victims are sessions that are trading, and the operator. None may lose its connection."""
    held = []

    def behave(attacker):
        held.append(wire := attacker.dial(random.choice([ORDERS, ORDERS, FEEDS, QUERIES])))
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
