#!/usr/bin/env python3
"""A small trading client that uses only docs/protocol.md and Python's standard library.

    MERIDIAN_PASSWORD=... trade.py SESSION HOST:PORT[,HOST:PORT...]

Each line of input is `buy|sell INSTRUMENT PRICE QUANTITY`, in the instrument's integer units, `cancel ORDER_REF`, or
`cancel-all INSTRUMENT`, where 0 means every instrument. A # begins a comment. Any other line stops the client.
Every response is printed once, as it comes. The next run begins with those that came in between, since the position is kept in a file:
MERIDIAN_POSITION, or else one for this session and these addresses in ~/.local/state/meridian.
For TLS, set MERIDIAN_TRUST to the venue's nodes.pem. Without TLS it connects only to loopback, unless MERIDIAN_INSECURE is 1.
If a gateway fails, the client moves on and its request still executes once.
If another client has sent requests in the same session meanwhile, this one stops with an error. So it does
if the venue has lost a response that it has printed, as after a restore from a backup.
"""

import collections
import contextlib
import ipaddress
import os
import pathlib
import re
import select
import socket
import ssl
import struct
import sys
import time
import zlib
from collections.abc import Iterator

PATIENCE_S = 0.7
HANDSHAKE_S = PACKET_S = 3
HEARTBEAT_S = 1
IDLE_PATIENCE_S = 2.5
LINGER_S = 0.2  # For the fills that follow the last outcome.
ORDER_LIFETIME_NS = 1_500_000_000
NEW_ORDER = 1
FATAL_NOTICES = {"not_authorized", "protocol_error", "skipped_id"}
RESPONSES = {  # The fields that follow sequence, time and client order ID.
    100: ("LoggedIn", "<qii", "nextClientOrderId accountId epoch"),
    101: ("LoggedOut", "<i", "epoch"),
    102: ("Rejected", "<Bq", "reason detail"),
    103: ("OrderAccepted", "<hBqq", "instrumentId side price quantity"),
    104: ("OrderFilled", "<qqhBBqqqq", "orderRef executionId instrumentId side liquidity price quantity openQuantity fee"),
    105: ("OrderCancelled", "<qqB", "orderRef quantity reason"),
    107: ("MassCancelled", "<iB", "count unfinished"),
}


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def framed(packet: bytes) -> bytes:
    return struct.pack(">H", len(packet)) + packet


def sum_of(span: bytes) -> bytes:
    return b"+sum=%08x" % crc32c(span)


class Connection:
    """SoupBinTCP packets. Beyond loopback they are under TLS or, if the user insists, followed by sums."""

    def __init__(self, gateway: tuple[str, int]) -> None:
        self.socket = socket.create_connection(gateway, PATIENCE_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.checked: collections.deque[bytes] = collections.deque()
        self.sent_s = self.heard_s = time.monotonic()
        self.uses_sums = False
        if trust := os.environ.get("MERIDIAN_TRUST"):
            self.secure(gateway[0], trust)
        elif not ipaddress.ip_address(self.socket.getpeername()[0]).is_loopback:
            if os.environ.get("MERIDIAN_INSECURE") != "1":
                sys.exit(f"{gateway[0]} is beyond loopback, so without TLS anybody on the way could read the password."
                         " Set MERIDIAN_TRUST to the venue's nodes.pem, or MERIDIAN_INSECURE=1 if you trust the network")
            self.uses_sums = True
            self.socket.sendall(framed(sum_of(b"")))

    def secure(self, host: str, trust: str) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        try:
            context.load_verify_locations(trust)
        except OSError as failure:
            sys.exit(f"cannot read a certificate from {trust}: {failure}")
        self.socket.settimeout(HANDSHAKE_S)
        try:
            self.socket = context.wrap_socket(self.socket, server_hostname=host)
        except ssl.SSLCertVerificationError as failure:
            sys.exit(f"{trust} does not vouch for {host}: {failure.verify_message}")
        except OSError as failure:
            print(f"no TLS handshake with {host}, so trying again: {failure}", file=sys.stderr)
            time.sleep(PATIENCE_S)
            raise
        self.socket.settimeout(PATIENCE_S)
        self.heard_s = time.monotonic()

    def send(self, packet: bytes) -> None:
        span = framed(packet)
        self.socket.sendall(span + framed(sum_of(span)) if self.uses_sums else span)
        self.sent_s = time.monotonic()

    def keep_alive(self) -> None:
        if time.monotonic() - self.heard_s > IDLE_PATIENCE_S and not self.has_more():
            raise ConnectionError("the gateway has fallen silent")
        if time.monotonic() - self.sent_s >= HEARTBEAT_S:
            self.send(b"R")

    def receive(self) -> bytes:
        if not self.uses_sums:
            return self.read_packet()
        while not self.checked:
            packets = []
            while not (packet := self.read_packet()).startswith(b"+sum="):
                packets.append(packet)
            if packet != sum_of(b"".join(map(framed, packets))):
                raise ConnectionError("bytes were damaged on the way")
            self.checked.extend(packets)
        return self.checked.popleft()

    def has_more(self) -> bool:
        decrypted = isinstance(self.socket, ssl.SSLSocket) and self.socket.pending() > 0
        return bool(self.checked or decrypted or select.select([self.socket], [], [], 0)[0])

    def read_packet(self) -> bytes:
        return self.read(struct.unpack(">H", self.read(2))[0])

    def read(self, count: int) -> bytes:
        data = b""
        deadline_s = time.monotonic() + PACKET_S  # A damaged length would otherwise be filled with hours of heartbeats.
        while len(data) < count:
            more = self.socket.recv(count - len(data))
            if not more or time.monotonic() > deadline_s:
                raise ConnectionError("the gateway did not finish a packet")
            data += more
        self.heard_s = time.monotonic()
        return data

    def close(self) -> None:
        self.socket.close()


class Position:
    """The timeline and the number of the first response that no run has printed."""

    def __init__(self, gateways: list[tuple[str, int]], session_id: str) -> None:
        name = f"{int(session_id)}-{zlib.crc32(repr(sorted(gateways)).encode()):08x}"
        path = pathlib.Path(os.environ.get("MERIDIAN_POSITION") or pathlib.Path.home() / ".local/state/meridian" / name)
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self.file = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
            saved = os.read(self.file, 30).decode()
            self.at_start = saved[:10].strip(), int(saved[10:]) if saved else 0
        except (OSError, ValueError) as failure:
            sys.exit(f"cannot keep the position in {path}, so set MERIDIAN_POSITION to another file: {failure}")

    def save(self, timeline: str, next_response: int) -> None:
        try:
            os.pwrite(self.file, f"{timeline:>10}{next_response:>20}".encode(), 0)
        except OSError as failure:  # It must not pass for a lost connection.
            sys.exit(f"the position could not be saved: {failure}")


def is_better(gateway, own_ms):
    """Asks as a scout does, with a heartbeat in place of a login. own_ms is 0 if our gateway gives no outcomes at all."""
    try:
        with contextlib.closing(Connection(gateway)) as scout:
            scout.send(b"R")
            code = number = ""
            while code not in ("available", "unavailable"):  # Its zone may come first. After a refusal it hangs up.
                code, number, _ = scout.receive()[1:].decode().split(" ", 2)
            much_quicker = int(number) > 0 and (own_ms == 0 or 2 * int(number) < own_ms)
            return code == "available" or (code == "unavailable" and much_quicker)
    except (OSError, ValueError):
        return False


class Session:
    """Makes one request at a time."""

    def __init__(self, gateways, session_id, password):
        self.gateways = collections.deque(gateways)  # The next to try comes first.
        self.login = f"{session_id:<6}{password:<10}"
        self.position = Position(gateways, session_id)
        self.timeline, self.next_response = self.position.at_start  # The venue refuses a login if it has lost a response before that.
        self.replaced = False
        self.connection = None
        self.gateway = None
        self.asks_others = False  # Whether the gateway has said that its trouble may be its own.
        self.outcomes_ms = 0  # How long it then said that its outcomes take.
        self.epoch = None
        self.in_own_epoch = False  # Whether the newest LoggedIn so far began one of our connections.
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
                self.connection.send(b"U" + (message[:16] + struct.pack("<q", 1) + message[24:] if expired else message))
            while self.next_id == request_id:
                self.receive()

        self.persist(send_if_missing)

    def listen(self, seconds: float, *files: int) -> bool:
        """Prints what comes between requests. Returns True as soon as one of the files can be read."""
        end_s = time.monotonic() + seconds
        while (left_s := end_s - time.monotonic()) > 0:
            try:
                if self.connection is None and not self.replaced:  # Only a request is a reason to take the session back.
                    self.log_in()
                while self.connection and self.connection.has_more() and time.monotonic() < end_s:
                    self.receive()
                if self.connection:
                    self.connection.keep_alive()
            except OSError:
                self.disconnect()
                left_s = 0
            sockets = [self.connection.socket.fileno()] if self.connection else []
            if set(files) & set(select.select([*files, *sockets], [], [], left_s)[0]):
                return True
        return False

    def disconnect(self) -> None:
        if self.connection is not None:
            self.connection.close()
        self.connection = None
        time.sleep(0.02)

    def persist(self, step):
        while True:
            try:
                if self.connection is None:
                    self.log_in()
                return step()
            except OSError:
                self.disconnect()

    def log_in(self):
        self.epoch = None
        self.login_ns = time.monotonic_ns()
        self.asks_others = False
        self.gateway = self.gateways[0]
        self.gateways.rotate(-1)
        self.replaced = False
        self.connection = Connection(self.gateway)
        self.connection.send(f"L{self.login}{self.timeline:>10}{self.next_response:>20}".encode())
        while self.receive() != ("LoggedIn", self.epoch):
            pass

    def receive(self):
        if not self.connection.has_more():  # A failed heartbeat must not hide the gateway's last words.
            self.connection.keep_alive()
        packet = self.connection.receive()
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
            elif code == "replaced":
                self.replaced = True
            elif code in ("gone", "in_the_future"):
                self.position.save("", 0)
                sys.exit(f"{text}. Check the account; the next run starts with its own login")
            elif code in FATAL_NOTICES:
                sys.exit(text)
        elif kind == b"S":
            return self.on_response(payload)
        if self.asks_others and not self.connection.has_more():
            self.scout()
        return None

    def scout(self):
        """Asks the next gateway, and leaves for it if it is better."""
        if is_better(self.gateways[0], self.outcomes_ms):
            raise ConnectionError("another gateway is better")
        self.gateways.rotate(-1)
        if self.gateways[0] == self.gateway:  # Neither the next scout nor the next login should go there.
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
        self.position.save(self.timeline, self.next_response)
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


def typed_lines(session: Session) -> Iterator[str]:
    unread = b""
    more = b"\n"
    while more:
        if session.listen(HEARTBEAT_S, sys.stdin.fileno()):
            more = os.read(sys.stdin.fileno(), 1 << 16)
            *lines, unread = (unread + (more or b"\n")).replace(b"\r", b"\n").split(b"\n")
            yield from filter(str.strip, (line.decode("utf-8-sig", "replace") for line in lines))
    session.listen(LINGER_S)


class Mistyped(Exception):
    pass


def whole(word: str, bits: int) -> int:
    if not re.fullmatch("-?[0-9]{1,19}", word) or abs(int(word)) >= 1 << bits - 1:
        raise Mistyped(f"{word} is not a whole number below {1 << bits - 1}. Prices and quantities are in the instrument's integer units")
    return int(word)


def main():
    gateways = [(host, int(port)) for host, port in (address.split(":") for address in sys.argv[2].replace(",", " ").split())]
    session = Session(gateways, sys.argv[1], os.environ["MERIDIAN_PASSWORD"])
    for line in typed_lines(session):
        words = line.partition("#")[0].lower().split()
        try:
            if len(words) == 2 and words[0] == "cancel":
                session.cancel(whole(words[1], 64))
            elif len(words) == 2 and words[0] == "cancel-all":
                session.mass_cancel(whole(words[1], 16))
            elif len(words) == 4 and words[0] in ("buy", "sell"):
                session.place(1 if words[0] == "buy" else 2, whole(words[1], 16), whole(words[2], 64), whole(words[3], 64))
            elif words:
                raise Mistyped("write buy|sell INSTRUMENT PRICE QUANTITY, cancel ORDER_REF, or cancel-all INSTRUMENT")
        except Mistyped as mistake:  # The lines that follow may depend on this one.
            session.listen(LINGER_S)
            sys.exit(f"'{line.strip()}' was not sent: {mistake}")


if __name__ == "__main__":
    main()
