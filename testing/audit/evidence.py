"""Reads a run's files: what the clients saw, and what `meridian replay` and `meridian hashes` say."""

import functools
import json
import re
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from datetime import datetime

import fix
import record
import wire

Timed = namedtuple("Timed", "nanos message")
Request = namedtuple("Request", "sequence time session message")
Hash = namedtuple("Hash", "at replica value")

OUTPUT = re.compile(r"    (to session|feed of instrument|to clearing session) (\d+) #(\d+)  (\w+) (.*)")
RECORD = re.compile(r"(\d+)  (\S+)  (?:session (\d+)  (\w+) (.*))?")
VALUES = re.compile(r"=(\S+)")
CHANNELS = {"to session": "responses", "feed of instrument": "feed", "to clearing session": "clearing"}


@dataclass
class Connection:
    role: str
    node: str
    session: int
    asked: int = 0  # The first response wanted,
    first: int = 0  # and the one that Login Accepted announced.
    accepted: int = 0  # When the login was.
    sent: list = field(default_factory=list)
    received: list = field(default_factory=list)
    notices: list = field(default_factory=list)

    def __str__(self):
        return f"session {self.session} at {self.node}"

    def on_sent(self, nanos, packet):
        if self.role == "clearing":
            return
        if packet[:1] == b"L":
            self.asked = int(packet[-20:])
        elif packet[:1] == b"U":
            self.sent.append(wire.decode(packet[1:]))

    def on_received(self, nanos, packet):
        if self.role == "clearing":
            self.received.append(Timed(nanos, packet))
            if packet[fix.TYPE] == fix.LOGON:
                self.accepted = self.accepted or nanos
        elif packet[:1] == b"S":
            self.received.append(Timed(nanos, wire.decode(packet[1:])))
        elif packet[:1] == b"A":
            self.first, self.accepted = int(packet[11:]), nanos
        elif packet[:1] == b"+":
            self.notices.append(packet[1:].decode())


@dataclass
class Evidence:
    connections: list
    intents: dict  # (session, client order ID): the request, and when its trader wanted it sent.
    notes: list
    records: list  # The sequence, as text.
    requests: list
    streams: dict  # (channel, key): the output that a replay makes, from number 1.
    disks: dict  # Sequencer: the sequence in its files, as text.
    hashes: list

    def at(self, role):
        return [connection for connection in self.connections if connection.role == role]

    def noted(self, *kinds):
        return [note for note in self.notes if note["what"] in kinds]

    @property
    def layout(self):
        return self.noted("layout")[0]["name"]

    @functools.cached_property
    def drained(self):
        """Everybody stayed to read all output up to this record."""
        return max((note["sequence"] for note in self.noted("drained")), default=0)

    @functools.cached_property
    def responses(self):
        """(session, number): the response, as it first arrived."""
        first = {}
        for connection in self.at("orders"):
            for number, timed in enumerate(connection.received, connection.first):
                first.setdefault((connection.session, number), timed)
        return first

    @functools.cached_property
    def outcomes(self):
        """(session, client order ID): the outcome, as it first arrived."""
        return {(session, timed.message.clientOrderId): timed
                for (session, _), timed in self.responses.items() if timed.message.clientOrderId}


def read(directory):
    disks = {path.stem: path.read_text().splitlines() for path in sorted(directory.glob("sequencer-*.txt"))}
    hashes = [found for path in sorted(directory.glob("hashes-*.txt")) for found in read_hashes(path.read_text())]
    return Evidence(*read_record(directory / "record"), *read_replay(directory / "replay.txt"), disks, hashes)


def read_record(path):
    connections, unread, intents, notes = {}, defaultdict(bytes), {}, []
    for nanos, kind, key, data in record.events(path):
        if kind == record.OPENED:
            connections[key] = Connection(**json.loads(data))
        elif kind == record.INTENT:
            request = wire.decode(data)
            intents[key, request.clientOrderId] = Timed(nanos, request)
        elif kind == record.NOTE:
            notes.append(json.loads(data) | {"nanos": nanos})
        else:
            connection = connections[key]
            split = fix.split if connection.role == "clearing" else wire.split_soup
            packets, unread[key, kind] = split(unread[key, kind] + data)
            for packet in packets:
                (connection.on_sent if kind == record.SENT else connection.on_received)(nanos, packet)
    return list(connections.values()), intents, notes


def read_replay(path):
    records, requests, streams = [], [], defaultdict(list)
    for line in path.read_text().splitlines():
        if line[0] == " ":
            channel, key, number, name, fields = OUTPUT.match(line).groups()
            stream = streams[CHANNELS[channel], int(key)]
            stream.append(parse(wire.BY_NAME[name], [sequence, nanos], fields))
            if len(stream) != int(number):
                raise ValueError(f"the replay's own numbers are wrong at record {sequence}: {line}")
            continue
        records.append(line)
        sequence, instant, session, name, fields = RECORD.match(line).groups()
        sequence, nanos = int(sequence), epoch_nanos(instant)
        if session and name != "Login":
            kind = wire.BY_NAME[name]
            # Of an operator's request only the ID is read, since the text hides credentials.
            message = parse(kind, [], fields) if kind in wire.TRADING else kind(
                int(VALUES.search(fields)[1]), *[None] * (len(kind._fields) - 1))
            requests.append(Request(sequence, nanos, int(session), message))
    return records, requests, dict(streams)


def parse(kind, stamp, fields):
    return kind._make([reader(value) for reader, value in zip(kind.readers, stamp + VALUES.findall(fields))])


@functools.lru_cache(maxsize=1)
def epoch_nanos(instant):
    seconds, _, fraction = instant.rstrip("Z").partition(".")
    return int(datetime.fromisoformat(seconds + "+00:00").timestamp()) * 10**9 + int(fraction.ljust(9, "0"))


def read_hashes(text):
    """A value that is not certified yet may be that of a replica which is about to be fenced, and does not count."""
    at = re.search(r"^At (\d+):", text, re.MULTILINE)
    rows = re.findall(r"^(\S+|\(replayed here\)) +([0-9a-f]{16})(?: +certified)? *$", text, re.MULTILINE)
    return [Hash(int(at[1]), replica, value) for replica, value in rows]
