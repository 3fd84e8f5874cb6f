"""The web API's guards, on the example venue and a second server: keys, signatures, replays, bad input, slow clients and secrets. It needs ccxt's `ws`."""

from __future__ import annotations

import contextlib
import hmac
import http.client
import json
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

from venue import Venue, drill, expect, within

Json = dict[str, Any]
SPOT = {"category": "spot", "symbol": "BTC-USD"}
BID = SPOT | {"side": "Buy", "orderType": "Limit", "qty": "0.01", "price": "48000"}
READS = ["account/wallet-balance", "position/list", "order/realtime", "order/history", "execution/list", "account/transaction-log", "user/query-api"]
VICTIMS_TAG, VICTIMS_QUANTITY = "victims-own", "0.07313"


def usual_query(path: str, category: str) -> str:
    """The server refuses a parameter that a path does not take, and such an answer would prove nothing."""
    return "accountType=UNIFIED" if path.startswith("account/") else "" if path.startswith("user/") else f"category={category}"


class Request(NamedTuple):
    method: str
    target: str
    headers: dict[str, str]
    body: bytes | None

    def send(self, server: str) -> Json:
        with contextlib.closing(http.client.HTTPConnection(server, timeout=15)) as connection:
            try:
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(self.method, self.target, self.body, self.headers)
                text = (answer := connection.getresponse()).read().decode()
            except (OSError, http.client.HTTPException) as error:
                return {"status": 0, "text": repr(error), "retCode": None}
        return {"status": answer.status, "text": text, "retCode": None} | (json.loads(text) if text.startswith("{") else {})

    def but(self, header: str, value: str) -> Request:
        return self._replace(headers=self.headers | {f"X-BAPI-{header}": value})


class Key(NamedTuple):
    key: str
    secret: str
    server: str

    def sign(self, text: bytes) -> str:
        return hmac.new(self.secret.encode(), text, "sha256").hexdigest()

    def request(self, path: str, payload: Json | bytes | str, age_ms: int = 0, window: str = "5000") -> Request:
        """A text is the query of a GET."""
        data = payload if isinstance(payload, bytes) else (payload if isinstance(payload, str) else json.dumps(payload)).encode()
        timestamp = str(time.time_ns() // 10**6 - age_ms)
        headers = {"X-BAPI-API-KEY": self.key, "X-BAPI-TIMESTAMP": timestamp, "X-BAPI-RECV-WINDOW": window, "Content-Type": "application/json",
                   "X-BAPI-SIGN": self.sign(f"{timestamp}{self.key}{window}".encode() + data)}
        return Request("GET", f"/v5/{path}?{payload}", headers, None) if isinstance(payload, str) else Request("POST", f"/v5/{path}", headers, data)

    def __call__(self, path: str, payload: Json | bytes | str) -> Json:
        time.sleep(0.01)
        return self.request(path, payload).send(self.server)

    def open_orders(self) -> list[Json]:
        time.sleep(0.3)
        return self("order/realtime", "category=spot&limit=1000")["result"]["list"]

    def auth(self, ahead_ms: int = 20_000) -> Json:
        expires = time.time_ns() // 10**6 + ahead_ms
        return {"op": "auth", "args": [self.key, expires, self.sign(f"GET/realtime{expires}".encode())]}

    def talk(self, path: str, seconds: int, *messages: object) -> subprocess.Popen[str]:
        command = ["node", Path(__file__).with_name("talk.mjs"), f"ws://{self.server}/v5/{path}", seconds, *map(json.dumps, messages)]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)


SUBSCRIPTION = {"op": "subscribe", "args": ["order", "execution", "position", "wallet"]}


def socket_order(fields: Json) -> Json:
    return {"op": "order.create", "header": {"X-BAPI-TIMESTAMP": str(time.time_ns() // 10**6), "X-BAPI-RECV-WINDOW": "30000"}, "args": [fields]}


def is_refusal(answer: Json) -> bool:
    return bool(answer["retCode"] not in (0, 170_007) and 0 < answer["status"] < 500 and answer["text"])


def expect_refused(promise: str, answers: dict[str, Json]) -> None:
    wrong = {case: f"{answer['status']} {answer['text'][:150]}" for case, answer in answers.items() if not is_refusal(answer)}
    expect(not wrong, promise, wrong or f"{len(answers)} cases")


def other_accounts(victim: Key, other: Key, seller: Key) -> None:
    streams = [other.talk("private", 12, other.auth(), SUBSCRIPTION), other.talk("private", 12, SUBSCRIPTION),
               other.talk("private", 12, other.auth(), other._replace(key=victim.key).auth(), SUBSCRIPTION),
               *(victim.talk("private", 12, victim.auth(ahead), SUBSCRIPTION) for ahead in (-1000, 10**7))]
    own = victim.talk("private", 12, victim.auth(), SUBSCRIPTION)
    time.sleep(5)
    best = str(Decimal(victim("market/orderbook", "category=spot&symbol=BTC-USD")["result"]["b"][0][0]) + 1)
    placed = victim("order/create", BID | {"qty": VICTIMS_QUANTITY, "price": best, "orderLinkId": VICTIMS_TAG})["result"]["orderId"]
    seller("order/create", BID | {"side": "Sell", "price": best})
    expect(within(20, lambda: victim("execution/list", "category=spot").get("result", {}).get("list")), "the owner sees its fill")
    before = victim.open_orders()
    names = ["", f"&orderId={placed}", f"&orderLinkId={VICTIMS_TAG}", "&accountId=11&account=11&uid=11&memberId=11", "&orderLinkId=%27+or+%271%27=%271",
             "&symbol=%27+or+1=1--", "&cursor=0%27+or+1=1--", f"&cursor={placed}", "&currency=%25"]
    answers = {f"{path}?{category}{name}": other(path, usual_query(path, category) + name)
               for path in READS for category in ("spot", "linear") for name in names}
    leaks = [case for case, answer in answers.items() if any(mark in str(answer.get("result")) for mark in (VICTIMS_TAG, VICTIMS_QUANTITY, f"'{placed}'"))]
    expect(not leaks and all(0 < answer["status"] < 500 for answer in answers.values()), "no key reads another account", leaks or f"{len(answers)} cases")
    attempts = {f"{verb} {name}": other(f"order/{verb}", SPOT | name | more) for verb, more in (("cancel", {}), ("amend", {"qty": "0.02"}))
                for name in ({"orderId": placed}, {"orderLinkId": VICTIMS_TAG})}
    expect_refused("no key changes another account's order", attempts | {"the other's secret": other._replace(key=victim.key)("order/create", BID)})
    other("order/cancel-all", SPOT)
    expect(other("order/create", BID | {"orderLinkId": VICTIMS_TAG})["retCode"] == 0, "each account has its own orderLinkIds")
    for messages in [socket_order(BID)], [other._replace(key=victim.key).auth(), socket_order(BID)]:
        other.talk("trade", 2, *messages).communicate()
    expect(len(before) == 1 and victim.open_orders() == before, "the owner's order is as it was")
    expect(VICTIMS_QUANTITY in own.communicate()[0], "the owner's stream has its order")
    expect(not any(VICTIMS_QUANTITY in stream.communicate()[0] for stream in streams), "and no other stream has, nor one whose auth is out of date")


def borrowed_names(victim: Key, others: list[Key]) -> None:
    """The others are a stranger and a sub-account. They know all of the victim's IDs and cursors, and begin their own key with its session."""
    time.sleep(2)
    queries = [f"{path}?{usual_query(path, 'spot')}" for path in READS]
    for path in "order/realtime", "order/history", "execution/list", "account/transaction-log":
        page = victim(path, usual_query(path, "spot") + "&limit=1")["result"]
        names = [f"{name}={item[name]}" for item in page["list"] for name in ("orderId", "orderLinkId") if item.get(name)]
        queries += [f"{path}?{usual_query(path, 'spot')}&{name}"
                    for name in [f"cursor={page['nextPageCursor']}", *names, *(f"{name}-0000000000" for name in names)]]
    balances = [coin["walletBalance"] for coin in victim("account/wallet-balance", "")["result"]["list"][0]["coin"] if coin["coin"] == "USD"]
    marks = [VICTIMS_QUANTITY, victim.key, *(f"'{balance}'" for balance in balances)]
    leaks = [query for other in others for query in queries if any(mark in str(other(*query.split("?")).get("result")) for mark in marks)]
    expect(len(balances) == 1 and not leaks, "no cursor or ID opens another account, not even a parent's", leaks or f"{len(queries)} cases")
    before, session = victim.open_orders(), victim.key.split("-")[0]
    for other in others:
        forged = other._replace(key=f"{session}-{other.key.split('-')[1]}")
        cases = {"read": forged("account/wallet-balance", ""), "order": forged("order/create", BID)}
        cases["cancel"] = other("order/cancel", SPOT | {"orderId": before[0]["orderId"]})
        expect_refused("nor does a key that names another's session", cases)
        other("order/cancel-all", SPOT)
        other.talk("trade", 2, other.auth(), forged.auth(), socket_order(SPOT | {"orderId": before[0]["orderId"]}) | {"op": "order.cancel"}).communicate()
    expect(victim.open_orders() == before, "the owner's order is still as it was")


def altered_requests(key: Key, other: Key) -> None:
    before, sound, read = key.open_orders(), key.request("order/create", BID), key.request("order/realtime", "category=spot")
    signature, timestamp = sound.headers["X-BAPI-SIGN"], int(sound.headers["X-BAPI-TIMESTAMP"])
    cases = {"body": sound._replace(body=json.dumps(BID | {"qty": "0.02"}).encode()), "query": read._replace(target=read.target + "&limit=1"),
             "timestamp": sound.but("TIMESTAMP", str(timestamp + 1)), "window": sound.but("RECV-WINDOW", "6000"), "key": sound.but("API-KEY", other.key),
             "no headers": sound._replace(headers={}), "an order's body as a cancel-all": sound._replace(target="/v5/order/cancel-all")}
    cases |= {f"signature {cut}": sound.but("SIGN", signature[:cut]) for cut in (0, 2, 63)}
    cases |= {f"age {age}": key.request("order/create", BID, age) for age in (6000, -5000, 2**63, -2**63, timestamp + 2**63 - 1)}
    cases |= {f"window {window}": key.request("order/create", BID, 100_000, window) for window in ("200000", "-1", str(2**63 - 1), "1e9")}
    cases |= {f"key {name}": key._replace(key=name, secret=secret).request("order/create", BID) for name in ("", "1", "11", "x" * 500) for secret in ("", name)}
    expect_refused("an altered, old or unsigned request is refused", {case: request.send(key.server) for case, request in cases.items()})
    expect(key.open_orders() == before, "and changes nothing")


def replays(key: Key, second: str) -> None:
    key("order/cancel-all", SPOT)
    request = key.request("order/create", BID)
    first = request.send(key.server)
    copies = {"as it was": request, "in capitals": request.but("SIGN", request.headers["X-BAPI-SIGN"].upper()),
              "with a query": request._replace(target=request.target + "?orderLinkId=another")}
    expect_refused("a replayed order is refused at each server", {f"{how} {at}": copy.send(at) for how, copy in copies.items() for at in (key.server, second)})
    expect(first["retCode"] == 0 and len(key.open_orders()) == 1, "and makes no second order")
    for server, which in (key.server, "the same server"), (second, "another server"):
        (sweep := key.request("order/cancel-all", SPOT)).send(key.server)
        name = {"orderId": key("order/create", BID)["result"]["orderId"]}
        (amendment := key.request("order/amend", SPOT | name | {"price": "48100"})).send(key.server)
        key("order/amend", SPOT | name | {"price": "48200"})
        expect_refused(f"a replayed amendment or cancel-all is refused at {which}", {"amend": amendment.send(server), "cancel-all": sweep.send(server)})
    early = key.request("order/cancel", SPOT | {"orderLinkId": "not-yet"})
    is_rejected = is_refusal(early.send(key.server))
    key("order/create", BID | {"orderLinkId": "not-yet"})
    expect_refused("a rejected request stays rejected", {server: early.send(server) for server in (second, key.server)})
    expect(is_rejected and "not-yet" in str(key.open_orders()), "although it could now be carried out")
    amendment = key.request("order/amend", SPOT | {"orderLinkId": "not-yet", "price": "48100"})
    with ThreadPoolExecutor(8) as pool:
        codes = [answer["retCode"] for answer in pool.map(amendment.send, [key.server, second] * 4)]
    expect(codes.count(0) == 1, "of copies that reach both servers at once, one is carried out", codes)


def bad_input(key: Key) -> None:
    before, text = key.open_orders(), json.dumps(BID).encode()
    bodies = [b"", b"{", b"[]", b"null", b"7", b"\xff\xfe{}", b"[" * 8000, b'{"a":' * 3000, text + b"x", text + text, text[:-1] + b', "qty": "0.02"}',
              text + b" " * 20_000, b" " * 5_000_000]
    quantities: list[object] = ["1e999999999", "1e-999999999", "NaN", "-0.01", "0", "0,01", "0.010000000001", "9" * 9000, None, [], {}, True]
    fields: list[Json] = [{"qty": each} for each in quantities]
    fields += [{"price": "48000.0000001"}, {"price": str(2**64 + 48_000)}, {"side": "buy "}, {"symbol": "\0"}, {"orderLinkId": "x" * 37}, {"orderLinkId": "é"},
               {"orderLinkId": "a\0b"}, {"reduceOnly": "perhaps"}, {"timeInForce": "Day"}, {"stopLoss": "47000"}, {"triggerPrice": "-1"}]
    began = time.monotonic()
    expect_refused("bad JSON and huge bodies get a clear error", {repr(body[-20:]) + str(len(body)): key("order/create", body) for body in bodies})
    expect_refused("so do bad values", {str(field)[:40]: key("order/create", BID | field) for field in fields})
    expect(time.monotonic() - began < 10 and key.open_orders() == before, "quickly, and they change nothing")


def rights(venue: Venue, reader: Key, key: Key, owner: Key, second: str) -> None:
    name = {"orderId": owner("order/create", BID)["result"]["orderId"]}
    writes = {"create": BID, "amend": SPOT | name | {"qty": "0.02"}, "cancel": SPOT | name, "cancel-all": SPOT}
    before = owner.open_orders()
    expect(len(reader.open_orders()) == len(before), "a read-only key reads")
    expect_refused("and does not trade", {verb: reader(f"order/{verb}", fields) for verb, fields in writes.items()})
    reader.talk("trade", 2, reader.auth(), socket_order(BID)).communicate()
    for user in key, key._replace(server=second):
        user("order/cancel", SPOT | {"orderLinkId": "none"})
        expect(all(user(path, usual_query(path, "linear"))["retCode"] == 0 for path in READS), "a key works before it is revoked")
    stream, trade = key.talk("private", 14, key.auth(), SUBSCRIPTION), key.talk("trade", 14, key.auth(), *[{"op": "ping"}] * 24, socket_order(BID))
    time.sleep(2)
    venue("api-key", "revoke", key.key)
    marked = owner("order/create", BID | {"timeInForce": "IOC", "qty": VICTIMS_QUANTITY})
    for user in key, key._replace(server=second):
        expect_refused("a revoked key reads nothing", {path: user(path, usual_query(path, "linear")) for path in READS})
        expect_refused("and does not trade", {verb: user(f"order/{verb}", fields) for verb, fields in writes.items()})
    heard = stream.communicate()[0]
    expect(marked["retCode"] == 0 and VICTIMS_QUANTITY not in heard and "closed" in heard, "its stream is closed, with nothing later", heard.splitlines()[-1])
    trade.communicate()
    expect(owner.open_orders() == before, "neither key has changed an order")


def slow_clients(key: Key) -> None:
    host, port = key.server.split(":")
    starts = [b"", b"POST /v5/order/create HTTP/1.1\r\nX: ", b"POST /v5/order/create HTTP/1.1\r\nHost: x\r\nContent-Length: 9000\r\n\r\n"]
    dawdlers = {socket.create_connection((host, int(port))): start for start in starts * 20}
    for dawdler, start in dawdlers.items():
        dawdler.sendall(start)
        dawdler.setblocking(False)
    end, worst = time.monotonic() + 75, 0.0
    while dawdlers and (began := time.monotonic()) < end:
        worst = max(worst, 99 * (key("order/create", BID | {"timeInForce": "IOC"})["retCode"] != 0), time.monotonic() - began)
        for dawdler, start in list(dawdlers.items()):
            with contextlib.suppress(BlockingIOError):
                with contextlib.suppress(ConnectionError):
                    dawdler.send(b" "[:len(start)])
                    dawdler.recv(1000)
                del dawdlers[dawdler]
        time.sleep(1)
    expect(worst < 2, "clients that send a byte a second delay nobody", f"{worst:.3f} s")
    expect(not dawdlers, "and are answered or closed within 75 s", set(dawdlers.values()) or "")


def secrets(venue: Venue, keys: list[Key]) -> None:
    exports = {" ".join(command): venue(*command).encode() for command in (["replay"], ["status", "--json"], ["api-key", "list", "11"], ["fills", "11"])}
    exports |= {str(path): path.read_bytes() for path in venue.work.rglob("*") if path.is_file()}
    master = exports.pop(str(venue.directory / "api-keys.master")).strip()
    found = [name for name, data in exports.items() if master in data or any(key.secret.encode() in data for key in keys)]
    expect(not found, "no secret is in a log, an export or a node's files", found or f"{len(exports)} searched")


def main(venue: Venue) -> None:
    def create(account: int, *options: str) -> Key:
        created = json.loads(venue("api-key", "create", account, *options, "--json"))
        return Key(created["key"], created["secret"], venue.addresses["web"][0].removeprefix("http://").rstrip("/"))

    venue.up()
    venue("open-account", 13)
    venue("open-session", 13, "--account", 13)
    venue("deposit", 13, 1, "BTC", "--reference", "the seller's")
    with socket.create_server(("127.0.0.1", 0)) as free:
        second = f"127.0.0.1:{free.getsockname()[1]}"
    keys = owner, other, seller, reader, doomed = [*(create(each, "--trade") for each in (11, 12, 13)), create(11), create(11, "--trade")]
    venue.start("second-server", venue.launcher, "web", "-c", venue.directory, "--session", 13, "--port", second.split(":")[1])
    within(60, lambda: owner._replace(server=second)("order/realtime", "category=spot")["retCode"] == 0)
    other_accounts(owner, other, seller)
    venue("open-sub-account", 111, "--parent", 11)
    borrowed_names(owner, [other, create(111, "--trade")])
    altered_requests(owner, other)
    replays(owner, second)
    bad_input(owner)
    rights(venue, reader, doomed, owner, second)
    slow_clients(owner)
    secrets(venue, keys)


if __name__ == "__main__":
    with drill() as made:
        main(made)
