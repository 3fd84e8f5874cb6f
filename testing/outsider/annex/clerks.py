"""The clients of the back office:  clerks.py RECORD SEED

They judge nothing. Each change goes to the two servers in turn until it has a definite answer, and some go to both at once or are repeated later."""

from __future__ import annotations

import base64
import http.client
import itertools
import json
import os
import random
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from codec import Message
from customers_market import OFFICES, SHOPPERS
from market import PASSWORD

CLERKS, PATIENCE_SECONDS, LAST_KEY = 6, 2.5, "the-last"


class Office:
    def __init__(self, directory: Path) -> None:
        self.output, self.lock = open(directory / "office.customers", "w"), threading.Lock()  # noqa: SIM115
        self.serials, self.copies = itertools.count(1), ThreadPoolExecutor(4 * CLERKS)
        self.fills: deque[Message] = deque(maxlen=50)
        self.is_closing, self.has_read_all = threading.Event(), threading.Event()

    def record(self, kind: str, server: int, message: Message) -> None:
        with self.lock:
            self.output.write(json.dumps({"kind": kind, "at": time.time_ns(), "who": server, "number": 0, "message": message}) + "\n")

    @staticmethod
    def ask(server: int, path: str, key: str = "", body: Message | None = None) -> Message:
        port, session = OFFICES[server]
        headers = {"Authorization": "Basic " + base64.b64encode(f"{session}:{PASSWORD}".encode()).decode()} | ({"Idempotency-Key": key} if key else {})
        connection, sent = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE_SECONDS), time.time_ns()
        try:
            connection.request("POST" if key else "GET", f"/v1/{path}", json.dumps(body) if body else None, headers)
            answer = connection.getresponse()
            return {**json.loads(answer.read()), "sent": sent, "status": answer.status}
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"sent": sent, "status": 0, "failure": repr(error)}
        finally:
            connection.close()

    def insist(self, verb: str, path: str, key: str, body: Message | None = None) -> Message:
        def until_definite(first: int) -> Message:
            for server in itertools.count(first):
                answer = self.ask(server % 2, path, key, body)
                self.record("change", server % 2, answer | {"verb": verb, "name": key, "asked": body})
                if 0 < answer["status"] < 500 and answer["status"] != 429:
                    break
                time.sleep(0.1)
            return answer

        servers = random.sample([0, 1], 1 if random.randrange(5) else 2)
        answer = min(self.copies.map(until_definite, servers), key=lambda each: each["status"])
        return until_definite(random.randrange(2)) if answer["status"] < 300 and not random.randrange(5) else answer

    def deposit(self, key: str, money: Message) -> None:
        self.insist("deposit", "deposits", key, money)
        if not random.randrange(4):
            time.sleep(random.random())
            self.insist("reverse", f"deposits/{key}/reverse", key)

    def withdraw(self, key: str, money: Message) -> None:
        if self.insist("hold", "withdrawals", key, money)["status"] < 300:
            verbs = random.sample(["approve", "cancel"], random.randint(1, 2))
            time.sleep(random.choice([0, 0, 1]))  # So that a reversal can find the money held.
            with ThreadPoolExecutor(2) as deciders:
                answers = list(deciders.map(lambda verb: self.insist(verb, f"withdrawals/{key}/{verb}", key), verbs))
            if [answer["status"] for answer in answers] == [422]:
                self.insist("cancel", f"withdrawals/{key}/cancel", key)

    def work(self) -> None:
        while not self.is_closing.wait(random.random() / 2):
            key, account, dice = f"wire-{next(self.serials)}", random.choice(SHOPPERS), random.randrange(100)
            money = {"account": account, "asset": "CASH", "amount": f"{random.randint(1, 99)}.{random.randrange(10_000):04}"}
            if dice < 30:
                self.deposit(key, money)
            elif dice < 60:
                self.withdraw(key, money)
            elif dice < 70 and self.fills:
                fill = random.choice(list(self.fills))
                self.insist("bust", f"executions/{fill['execution']}/bust", fill["execution"], {"sequence": fill["sequence"], "account": fill["account"]})
            elif dice < 80:
                self.insist("sign-up", "accounts", key, {"rights": "trade"})
            self.record("read", server := random.randrange(2), self.ask(server, f"accounts/{account}"))

    def follow(self) -> None:
        after = ""
        while not self.has_read_all.is_set():
            page = self.ask(server := random.randrange(2), f"events?wait=1&limit={random.choice([3, 1000, 10_000])}{after}")
            self.record("page", server, page)
            after = f"&after={page['next']}" if "next" in page else after
            self.fills.extend(each for each in page.get("events", []) if each.get("account") in SHOPPERS and each.get("liquidity") == "Taker")
            if any(each.get("reference") == LAST_KEY for each in page.get("events", [])):
                self.has_read_all.set()
            time.sleep(0.05)


def main() -> None:
    random.seed(sys.argv[2])
    office = Office(Path(sys.argv[1]))
    threads = ThreadPoolExecutor(CLERKS + 2)
    clerks, follower = [threads.submit(office.work) for _ in range(CLERKS)], threads.submit(office.follow)
    print("done", flush=True)
    sys.stdin.read()
    office.is_closing.set()
    for clerk in clerks:
        clerk.result(60)
    threads.submit(office.insist, "deposit", "deposits", LAST_KEY, {"account": SHOPPERS[0], "asset": "CASH", "amount": "1.0000"}).result(60)
    if not office.has_read_all.wait(60) and follower.done():
        follower.result()
    with office.lock:
        office.output.flush()
        print("done", flush=True)
        os._exit(0)


if __name__ == "__main__":
    try:
        main()
    except Exception as error:
        print(repr(error), file=sys.stderr, flush=True)
        os._exit(1)  # Other threads may be insisting for ever.
