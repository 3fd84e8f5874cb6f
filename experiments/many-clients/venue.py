"""A local venue with 400 spot books, and the means to load it and to read /proc. See README.md."""
import base64, collections, hashlib, hmac, json, os, re, resource, shutil, socket, struct, subprocess, sys, time
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
import codec
from cluster import Cluster

CPUS = sorted(os.sched_getaffinity(0))
SUBJECT, LOAD, NODES = CPUS[:8], CPUS[8:8 + len(CPUS) // 4], CPUS[8 + len(CPUS) // 4:]
FIRST, MAKER, WEB = 1000, 999, 7700
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
OPTIONS = dict(word.split("=", 1) for word in sys.argv[1:] if "=" in word)


def say(*words):
    print(*words, flush=True)


def pin(pid, cpus):
    subprocess.run(["taskset", "-apc", ",".join(map(str, cpus)), str(pid)], capture_output=True)


def on(cpus):
    return ["taskset", "-c", ",".join(map(str, cpus))]


def cpu_seconds(path):
    text = Path(path).read_text()
    fields = text[text.rindex(")") + 2:].split()
    return text[text.index("(") + 1:text.rindex(")")], (int(fields[11]) + int(fields[12])) / 100


def megabytes(pid):
    return int(re.search(r"Pss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) // 1024


def size(path):
    return int(subprocess.run(["du", "-s", "-B1", path], capture_output=True, text=True).stdout.split()[0])


class Link:
    """A blocking binary session."""

    def __init__(self, port, session, password, tls=False, orders=True):
        self.socket = socket.create_connection(("127.0.0.1", port), 30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            import ssl
            self.socket = ssl._create_unverified_context().wrap_socket(self.socket)
        self.file = self.socket.makefile("rb")
        self.write([f"L{session:<6}{password:<10}{'':>10}{0:>20}".encode()])
        while orders and (first := self.read())["is"] != "LoggedIn":
            pass
        self.next = first["nextClientOrderId"] if orders else self.file.read(int.from_bytes(self.file.read(2), "big"))

    def write(self, packets):
        self.socket.sendall(b"".join(struct.pack(">H", len(each)) + each for each in packets))

    def read(self, decode=codec.decode):
        while packet := self.file.read(int.from_bytes(self.file.read(2), "big")):
            if packet[:1] == b"S":
                return decode(packet[1:])
        raise EOFError

    def all(self, messages, window=2000):
        """Returns the seconds from the first request to the last outcome, without those for encoding."""
        packets = [b"U" + codec.encode({**each, "clientOrderId": self.next + n}) for n, each in enumerate(messages)]
        self.next, began = self.next + len(packets), time.time()
        for at in range(0, len(packets), window):
            self.write(packets[at:at + window])
            for _ in packets[at:at + window]:
                while not any((outcome := self.read(bytes))[24:32]):
                    pass
                if outcome[2:4] == b"\x66\0":
                    raise RuntimeError(codec.decode(outcome))
        return time.time() - began

    def close(self):
        self.file.close()
        self.socket.close()


class Load:
    def __init__(self, venue, mode, ports, cpus=LOAD, file="keys", **options):
        self.mode, words = mode, [f"{name}={value}" for name, value in options.items()]
        self.process = subprocess.Popen([*on(cpus), venue.work / "load", mode, ",".join(map(str, ports)), venue.work / file, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.connected = json.loads(self.process.stdout.readline())

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def report(self):
        self.tell("report")
        return json.loads(self.process.stdout.readline())

    def close(self):
        self.process.kill()
        self.process.wait()


class Venue(Cluster):
    def __init__(self, traders, tls=False, history=False, up=()):
        super().__init__()
        self.traders, self.tls, self.history, self.options, self.others = traders, tls, history, up, {}

    def __enter__(self):
        subprocess.run(["gcc", "-O2", "-w", "-o", self.work / "load", HERE / "load.c", "-lssl", "-lcrypto", "-lm"], check=True)
        self.make(*["--tls"] * self.tls, "--set", "segment_mb=64,retain_mb=65536", *self.options)
        self.start(*[name for name in self.nodes if name != "history-1" or self.history])
        assert self.ready(but_for_history=not self.history), self.status
        self.list_books()
        self.open_traders(MAKER, 1)
        self.open_traders(FIRST, self.traders)
        self.offer()
        for process in self.processes.values():
            pin(process.pid, NODES)
        return self

    def __exit__(self, *_):
        self.close()

    def group(self, name):
        return None

    def operator(self):
        return Link(self.ports["orders"][0], 1, self.password(1), self.tls)

    def list_books(self):
        queries = Link(self.ports["queries"][0], 1, self.password(1), self.tls, orders=False)
        queries.write([b"U" + codec.encode({"is": "ReferenceQuery", "queryId": 1})])
        while (ether := queries.read()).get("symbol") != "ETH-USD":
            pass
        queries.close()
        salt = os.urandom(16)
        operator = self.operator()
        operator.all([ether | {"is": "ListInstrument", "instrumentId": book, "symbol": f"B{book}", "maxQuantity": 10**9, "maxNotional": 10**16, "feeds": None, "quorum": 0} for book in range(5, 405)]
                     + [{"is": "OpenClearingSession", "sessionId": 30, "senderCompId": "E30", "credential": salt + hashlib.sha256(salt + b"secret1234").digest()}])
        operator.close()
        (self.work / "firm").write_text("30 - - secret1234\n")

    def open_traders(self, first, count, account=None):
        """Each has an account, an API key with the same number, and money. Returns the seconds for each of the three. With an account, it only adds keys to that."""
        master, accounts, sessions, deposits = bytes.fromhex((self.directory / "api-keys.master").read_text()), [], [], []
        with open(self.work / ("maker" if MAKER in (first, account) else "keys"), "a") as file:
            for number in range(first, first + count):
                key, salt = f"{number}-{number:016x}", os.urandom(16)
                secret = hmac.new(master, key.encode(), "sha256").hexdigest()
                password = base64.urlsafe_b64encode(hmac.digest(secret.encode(), b"password", "sha256"))[:10]
                print(number, key, secret, password.decode(), file=file)
                accounts.append({"is": "OpenAccount", "accountId": number, "clearingSessionId": 30, "maxOpenOrders": 10000})
                sessions.append({"is": "OpenSession", "sessionId": number, "kind": "Trader", "accountId": account or number, "burst": 1, "keyNonce": number, "credential": salt + hashlib.sha256(salt + password).digest()})
                deposits.append({"is": "Deposit", "accountId": number, "reference": 10**9 + number, **(dict(assetId=3, amount=10**17) if first == MAKER else dict(assetId=1, amount=5 * 10**(13 if count <= 10000 else 9)))})
        operator = self.operator()
        seconds = [operator.all(each) for each in ([sessions] if account else [accounts, sessions, deposits])]
        operator.close()
        return seconds

    def maker(self):
        return Link(self.ports["orders"][0], MAKER, (self.work / "maker").read_text().split()[3], self.tls)

    def offer(self):
        maker = self.maker()
        maker.all([{"is": "NewOrder", "deadline": time.time_ns() + 10**10, "instrumentId": book, "side": "Sell", "orderType": "Limit", "timeInForce": "GoodTillCancel", "price": 301000, "quantity": 10**8} for book in range(5, 405)])
        maker.close()

    def web(self, https=False, more=()):
        self.kill("web")
        if https:
            subprocess.run("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=x -keyout web.key -out web.pem".split(), cwd=self.work, capture_output=True, check=True)
            more = [*more, "--certificate", self.work / "web.pem", "--key", self.work / "web.key"]
        log = open(self.directory / "logs" / "web.log", "w")
        self.processes["web"] = subprocess.Popen([*on(SUBJECT), OPTIONS.get("web", "./meridian"), "web", "--session", "8", "--port", str(WEB), "--orders-per-second", "1000000", "--requests-per-second", "1000000",
                                                  "-c", self.directory / "cluster.toml", *more], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        for _ in range(100):
            time.sleep(0.3)
            if '"retCode":0' in subprocess.run(["curl", "-sk", "--noproxy", "*", f"http{'s' * https}://127.0.0.1:{WEB}/v5/market/orderbook?category=spot&symbol=B404"], capture_output=True, text=True).stdout:
                return
        raise RuntimeError(self.log("web"))

    def times(self, loads=()):
        """Processor seconds by process, and by process and thread."""
        found = collections.Counter()
        pids = [(name, each.pid) for name, each in self.processes.items()] + [("load-" + each.mode, each.process.pid) for each in loads] + [(name, pid) for name, find in self.others.items() for pid in find()]
        for name, pid in pids:
            try:
                found[name] += cpu_seconds(f"/proc/{pid}/stat")[1]
                for task in os.listdir(f"/proc/{pid}/task"):
                    thread, seconds = cpu_seconds(f"/proc/{pid}/task/{task}/stat")
                    found[name, thread, task] += seconds
            except OSError:
                pass
        return found
