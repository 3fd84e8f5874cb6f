"""Attacks on the ports for market data, queries and drop copy of a local cluster, while honest clients time what they get.

    export MERIDIAN_CLUSTER=$(mktemp -d)/venue; ./meridian up; python3 experiments/feed-attacks/attacks.py; ./meridian down

The honest clients and the attackers use the same front end. The attackers call from 127.0.0.2; some have session 12's password.
"""
import collections, multiprocessing, os, selectors, socket, struct, sys, threading, time, tomllib

DIR, SECONDS, BOOK = os.environ["MERIDIAN_CLUSTER"], 6, 2
NODE = next(n for n in tomllib.load(open(f"{DIR}/cluster.toml", "rb"))["node"] if n["name"] == "frontend-1")
assert NODE["host"] == "127.0.0.1"
ORDERS, FEEDS, QUERIES, CLEARING = (NODE["port"] + offset for offset in (2, 4, 5, 6))
PASSWORDS = dict(line.strip().split("=", 1) for line in open(f"{DIR}/passwords"))


def packet(body): return struct.pack(">H", len(body)) + body
def login(session, secret=None): return packet(f"L{session:<6}{secret or PASSWORDS[str(session)]:<10}{'':>10}{0:>20}".encode())
def message(template, fields): return packet(b"U" + struct.pack("<4H", len(fields), template, 7, 2) + fields)
def subscribe(book, view, first): return message(200, struct.pack("<hBq", book, view, first))
def unsubscribe(book): return message(201, struct.pack("<h", book))
def buy(id, price): return message(1, struct.pack("<qqh5Bqqq", id, 0, BOOK, 1, 1, 1, 0, 0, price, 10, 0))
def cancel(id, ref): return message(2, struct.pack("<qq", id, ref))


def connect(port, source="127.0.0.2"):
    s = socket.create_connection(("127.0.0.1", port), 10, source_address=(source, 0))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return s


class Client:
    def __init__(self, port, session, source="127.0.0.1"):
        self.s = connect(port, source)
        self.file = self.s.makefile("rb")
        self.s.sendall(login(session))
        assert self.read(b"AJ")[:1] == b"A"
        if port == ORDERS:
            self.id = struct.unpack_from("<q", self.read(), 33)[0]

    def read(self, kinds=b"S"):
        while True:
            body = self.file.read(struct.unpack(">H", self.file.read(2))[0])
            if body[0] in kinds:
                return body

    def trade(self, pairs):
        """Places orders and cancels them, so that the feed has news."""
        self.s.sendall(b"".join(buy(id, 280_000) + cancel(id + 1, id) for id in range(self.id, self.id + 2 * pairs, 2)))
        self.id += 2 * pairs
        while struct.unpack_from("<q", self.read(), 25)[0] != self.id - 1:
            pass


def honest(samples):
    """Each of four clients notes its waits."""
    def timed(name, step, pause):
        while True:
            start = time.monotonic()
            step()
            samples.put((name, time.monotonic() - start))
            time.sleep(pause)

    def query():
        asker.s.sendall(message(230, struct.pack("<qqi", 1, 0, 0)))
        while struct.unpack_from("<H", asker.read(), 3)[0] != 240:
            pass

    trader, asker, viewer = Client(ORDERS, 11), Client(QUERIES, 11), Client(FEEDS, 11)
    steps = [("order", lambda: trader.trade(1), 0.01), ("query", query, 0.02), ("login", lambda: Client(FEEDS, 11), 0.1),
             ("beat", lambda: viewer.s.sendall(packet(b"R")), 1)]
    for step in steps:
        threading.Thread(target=timed, args=step, daemon=True).start()
    viewer.s.sendall(subscribe(BOOK, 1, 0))
    while body := viewer.read():
        if struct.unpack_from("<H", body, 3)[0] == 151:
            samples.put(("feed", time.time() - struct.unpack_from("<q", body, 17)[0] / 1e9))


def dial(port, greeting):
    """New connections as fast as it can, of which it holds the last 3,000."""
    held, count = collections.deque(maxlen=3_000), 0
    while True:
        try:
            held.append(connect(port))
            held[-1].sendall(greeting(count := count + 1))
        except OSError:
            pass


def pump(port, connections, bytes_to_repeat, session=None):
    """Sends and reads as fast as it is let, and comes back when it is dropped."""
    selector, sink, body = selectors.DefaultSelector(), bytearray(1 << 20), bytes_to_repeat * (1 + 65_536 // len(bytes_to_repeat))
    while True:
        try:
            while len(selector.get_map()) < connections:
                s = Client(port, session, "127.0.0.2").s if session else connect(port)
                s.setblocking(False)
                selector.register(s, selectors.EVENT_READ | selectors.EVENT_WRITE, [0])
        except (OSError, AssertionError, struct.error):
            pass
        for key, events in selector.select(0.05):
            try:
                if events & selectors.EVENT_READ and not key.fileobj.recv_into(sink):
                    raise OSError
                if events & selectors.EVENT_WRITE:
                    key.data[0] = (key.data[0] + key.fileobj.send(body[key.data[0]:])) % len(body)
            except BlockingIOError:
                pass
            except OSError:
                selector.unregister(key.fileobj)
                key.fileobj.close()


PORTS = (FEEDS, QUERIES, CLEARING)
STALL = subscribe(1, 1, 0) + unsubscribe(1)  # Later requests wait for a snapshot, which gives a replay time to start.
ATTACKS = {
    "calm": [],
    "idle sockets": [(dial, port, lambda _: b"") for port in PORTS],
    "heartbeats before login": [(pump, port, 8, packet(b"R")) for port in PORTS],
    "wrong passwords": [(dial, port, lambda n: login(n % 900_000 if n % 2 else 11, "wrong")) for port in (FEEDS, QUERIES)],
    "right password": [(dial, port, lambda _: login(12)) for port in (FEEDS, QUERIES)],
    "heartbeats after login": [(pump, FEEDS, 32, packet(b"R"), 12), (pump, QUERIES, 16, packet(b"R"), 12)],
    "resumes": [(pump, FEEDS, 16, subscribe(BOOK, 1, 1) + STALL + unsubscribe(BOOK), 12)] * 2,
    "whole history": [(pump, FEEDS, 16, subscribe(BOOK, 1, 1) + packet(b"R") * 3_000 + unsubscribe(BOOK), 12)] * 2,
    "snapshots": [(pump, FEEDS, 32, b"".join(subscribe(b, v, 0) + unsubscribe(b) for b in range(1, 9) for v in (1, 2, 3)), 12)],
    "reference queries": [(pump, QUERIES, 16, message(231, struct.pack("<qq", 1, 0)), 12)],
    "calm again": [],
}

historian = Client(ORDERS, 8)
for _ in range(50):  # 150,000 messages, and 50,000 orders that rest. The session may place 10,000 a second.
    historian.s.sendall(b"".join(buy(historian.id + n, 280_001 + n) for n in range(1_000)))
    historian.id += 1_000
    historian.trade(1_000)
    time.sleep(0.25)
samples = multiprocessing.Queue()
multiprocessing.Process(target=honest, args=(samples,), daemon=True).start()
print(f"{'p50 / worst, ms':26}" + "".join(f"{name:>18}" for name in ("order", "feed", "query", "login")))
for name, attackers in ATTACKS.items():
    if sys.argv[1:] and name not in sys.argv[1:]:
        continue
    processes = [multiprocessing.Process(target=attack, args=arguments, daemon=True) for attack, *arguments in attackers]
    [process.start() for process in processes]
    waits, until = collections.defaultdict(list), time.monotonic() + SECONDS
    while time.monotonic() < until or not samples.empty():
        kind, wait = samples.get(timeout=10)
        waits[kind].append(wait * 1e3)
        if time.monotonic() > until - 1:  # Leaving all at once is part of the attack.
            [process.kill() for process in processes]
    [process.join() for process in processes]
    cells = (sorted(waits[kind]) or [float("inf")] for kind in ("order", "feed", "query", "login"))
    print(f"{name:26}" + "".join(f"{cell[len(cell) // 2]:10.1f} /{cell[-1]:6.0f}" for cell in cells), flush=True)
