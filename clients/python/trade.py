#!/usr/bin/env python3
"""A small trading client that uses only docs/protocol.md and Python's standard library.

    MERIDIAN_PASSWORD=... trade.py SESSION HOST:PORT[,HOST:PORT...]

Each line of input is `buy|sell INSTRUMENT PRICE QUANTITY`, in the instrument's integer units, `cancel ORDER_REF`, or
`cancel-all INSTRUMENT`, where 0 means every instrument.
Responses are printed as they are read. If a gateway fails, the client moves on and its request still executes once.
If another client has sent requests in the same session meanwhile, this one stops with an error. So it does
if the venue has lost a response that it has printed, as after a restore from a backup.
"""

import collections
import os
import select
import socket
import struct
import sys
import time

PATIENCE_S = 0.7
ORDER_LIFETIME_NS = 1_500_000_000
NEW_ORDER = 1
FATAL_NOTICES = {"not_authorized", "gone", "in_the_future", "protocol_error", "skipped_id"}
RESPONSES = {  # The fields that follow sequence, time and client order ID.
    100: ("LoggedIn", "<qii", "nextClientOrderId accountId epoch"),
    101: ("LoggedOut", "<i", "epoch"),
    102: ("Rejected", "<Bq", "reason detail"),
    103: ("OrderAccepted", "<hBqq", "instrumentId side price quantity"),
    104: ("OrderFilled", "<qqhBBqqqq", "orderRef executionId instrumentId side liquidity price quantity openQuantity fee"),
    105: ("OrderCancelled", "<qqB", "orderRef quantity reason"),
    107: ("MassCancelled", "<iB", "count unfinished"),
}


def is_better(gateway, own_ms):
    """Asks as a scout does, with a heartbeat in place of a login. own_ms is 0 if our gateway gives no outcomes at all."""
    try:
        with socket.create_connection(gateway, PATIENCE_S) as scout:
            scout.sendall(b"\0\1R")
            code, number, _ = scout.recv(256)[3:].decode().split(" ", 2)
            much_quicker = int(number) > 0 and (own_ms == 0 or 2 * int(number) < own_ms)
            return code == "available" or (code == "unavailable" and much_quicker)
    except (OSError, ValueError):
        return False


class Session:
    """Makes one request at a time. It sends no heartbeats, so after a long pause it simply logs in again."""

    def __init__(self, gateways, session_id, password):
        self.gateways = collections.deque(gateways)  # The next to try comes first.
        self.login = f"{session_id:<6}{password:<10}"
        self.timeline = ""  # Of the responses so far. The venue refuses a login if it has lost any of them.
        self.connection = None
        self.gateway = None
        self.asks_others = False  # Whether the gateway has said that its trouble may be its own.
        self.outcomes_ms = 0  # How long it then said that its outcomes take.
        self.epoch = None
        self.in_own_epoch = False  # Whether the newest LoggedIn so far began one of our connections.
        self.next_response = 0
        self.next_id = None
        self.venue_offset_ns = -(2**63)
        self.login_ns = self.request_ns = None  # When the newest of each was made.
        self.persist(lambda: None)

    def place(self, side, instrument, price, quantity):
        deadline = time.monotonic_ns() + self.venue_offset_ns + ORDER_LIFETIME_NS
        limit, good_till_cancel = 1, 1
        self.request(NEW_ORDER, struct.pack("<qhBBBBBqq", deadline, instrument, side, limit, good_till_cancel, 0, 0, price, quantity))

    def cancel(self, order_ref):
        self.request(2, struct.pack("<q", order_ref))

    def mass_cancel(self, instrument):
        self.request(4, struct.pack("<h", instrument))

    def request(self, template, fields):
        request_id, timeline = self.next_id, self.timeline
        self.request_ns = time.monotonic_ns()
        message = struct.pack("<HHHHq", 8 + len(fields), template, 7, 1, request_id) + fields

        def send_if_missing():
            if self.next_id == request_id:
                expired = template == NEW_ORDER and timeline != self.timeline  # No deadline outlives its timeline.
                self.send(b"U" + (message[:16] + struct.pack("<q", 1) + message[24:] if expired else message))
            while self.next_id == request_id:
                self.receive()

        self.persist(send_if_missing)

    def persist(self, step):
        while True:
            try:
                if self.connection is None:
                    self.log_in()
                return step()
            except OSError:
                if self.connection is not None:
                    self.connection.close()
                self.connection = None
                time.sleep(0.02)

    def log_in(self):
        self.epoch = None
        self.login_ns = time.monotonic_ns()
        self.asks_others = False
        self.gateway = self.gateways[0]
        self.gateways.rotate(-1)
        self.connection = socket.create_connection(self.gateway, PATIENCE_S)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send(f"L{self.login}{self.timeline:>10}{self.next_response:>20}".encode())
        while self.receive() != ("LoggedIn", self.epoch):
            pass

    def send(self, packet):
        self.connection.sendall(struct.pack(">H", len(packet)) + packet)

    def read(self, count):
        data = b""
        while len(data) < count:
            more = self.connection.recv(count - len(data))
            if not more:
                raise ConnectionError("closed by the gateway")
            data += more
        return data

    def receive(self):
        packet = self.read(struct.unpack(">H", self.read(2))[0])
        kind, payload = packet[:1], packet[1:]
        if kind == b"A":
            self.timeline = payload[:10].decode().strip()
            self.next_response = int(payload[10:])
        elif kind == b"+":
            code, number, text = payload.decode().split(" ", 2)
            if code == "logged_in":
                self.epoch = int(number)
            elif code in ("ask_others", "available"):
                self.asks_others = code == "ask_others"
                self.outcomes_ms = int(number)
            elif code in FATAL_NOTICES:
                sys.exit(text)
        elif kind == b"S":
            return self.on_response(payload)
        if self.asks_others and not select.select([self.connection], [], [], 0)[0]:
            self.scout()
        return None

    def scout(self):
        """Asks the next gateway, and leaves for it if it is better."""
        if self.gateways[0] == self.gateway:
            self.gateways.rotate(-1)
        if is_better(self.gateways[0], self.outcomes_ms):
            raise ConnectionError("another gateway is better")
        self.gateways.rotate(-1)

    def on_response(self, message):
        self.next_response += 1
        _, template, _, _, _, venue_ns, outcome_id = struct.unpack_from("<HHHHqqq", message)
        self.venue_offset_ns = max(self.venue_offset_ns, venue_ns - time.monotonic_ns())
        name, layout, names = RESPONSES.get(template, (f"Template{template}", "", ""))
        fields = dict(zip(names.split(), struct.unpack_from(layout, message, 32)))
        if outcome_id and self.next_id is not None and not self.in_own_epoch:
            sys.exit(f"another client has used client order ID {outcome_id}; no unanswered request was executed")
        try:
            print(name, f"clientOrderId={outcome_id}", *(f"{key}={value}" for key, value in fields.items()), flush=True)
        except OSError as failure:  # It must not pass for a lost connection, since no login would help.
            sys.exit(f"response {self.next_response - 1} could not be printed: {failure}")
        if name == "LoggedIn":
            self.in_own_epoch = fields["epoch"] == self.epoch
            if self.in_own_epoch:
                self.next_id = fields["nextClientOrderId"]
                self.stamped_after(venue_ns, self.login_ns)
        elif outcome_id and self.in_own_epoch:
            self.next_id = outcome_id + 1
            self.stamped_after(venue_ns, self.request_ns)
        return name, fields.get("epoch")

    def stamped_after(self, venue_ns, local_ns):
        """Venue time may leave out an outage. An estimate that stayed ahead would give every later order that much longer to live."""
        self.venue_offset_ns = min(self.venue_offset_ns, venue_ns - local_ns)


def main():
    gateways = [(host, int(port)) for host, port in (address.split(":") for address in sys.argv[2].split(","))]
    session = Session(gateways, sys.argv[1], os.environ["MERIDIAN_PASSWORD"])
    for line in sys.stdin:
        verb, *numbers = line.split()
        if verb == "cancel":
            session.cancel(*map(int, numbers))
        elif verb == "cancel-all":
            session.mass_cancel(*map(int, numbers))
        else:
            session.place({"buy": 1, "sell": 2}[verb], *map(int, numbers))


if __name__ == "__main__":
    main()
