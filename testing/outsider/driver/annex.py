"""Runs the annex beside the main load, for annex=1. Its clients use what cluster version 4 has added, on books and accounts of their own."""

from __future__ import annotations

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from database import describe_database
from offices import Offices

from cluster import await_that

HOME = Path(__file__).resolve().parents[1] / "annex"
# As in annex/market.py.
WEB_SESSION, WEB_ACCOUNTS, FIX_SESSIONS = 20_004, range(20_050, 20_056, 2), range(20_060, 20_066, 2)
WEB_SERVERS = "127.0.0.1:7700", "127.0.0.1:7701"
QUICKFIXJ = "quickfixj/quickfixj-*/*/*.jar", "apache/mina/mina-core/*/*.jar"


class Annex:
    def __init__(self, trial: Any) -> None:
        self.trial, self.cluster = trial, trial.cluster
        self.clients: list[subprocess.Popen[str]] = []
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        self.start(sys.executable, "-B", HOME / "traders.py", trial.record)
        if trial.options.web or trial.options.office:
            self.cluster.command("api-key", "init").check_returncode()
        if trial.options.web:
            with open(trial.work / "passwords", "a") as passwords:
                passwords.write(f"{WEB_SESSION}=outsider\n")
            describe_database(trial.work)  # The servers cannot reach it, and must trade without.
            keys = list(map(self.create_key, WEB_ACCOUNTS))
            self.start_servers(0, 1)
            self.start("node", HOME / "web.mjs", trial.record, trial.options.seed, ",".join(WEB_SERVERS), *keys)
        if trial.options.fix:
            self.start_fix_traders()
        if trial.options.customers:
            self.start(sys.executable, "-B", HOME / "customers.py", trial.record)
        self.offices = Offices(trial) if trial.options.office else None
        if self.offices:
            self.start(*self.offices.enter, sys.executable, "-B", HOME / "clerks.py", trial.record, trial.options.seed)

    def start_fix_traders(self) -> None:
        if self.cluster.tls:
            trust = self.trial.work / "keys/authorities/nodes.pem"
            subprocess.run(["keytool", "-importcert", "-noprompt", "-file", trust, "-keystore", f"{trust}.p12", "-storepass", "outsider"], capture_output=True)
        jars = [jar for pattern in QUICKFIXJ for jar in (Path.home() / ".m2/repository/org").glob(pattern)]
        class_path = ":".join(map(str, [*jars, *self.cluster.launcher.parent.glob("lib/*slf4j-api*")]))
        self.start("java", "-XX:TieredStopAtLevel=1", "-cp", class_path, HOME / "FixTraders.java", self.trial.record, *FIX_SESSIONS)

    def create_key(self, account: int) -> str:
        created = self.cluster.command("api-key", "create", account, "--trade", "--json")
        if created.returncode:
            raise RuntimeError(created.stdout)
        return "{}:{key}:{secret}".format(account, **json.loads(created.stdout))

    def start_servers(self, *numbers: int) -> None:
        def trouble() -> OSError | None:
            try:
                for number in numbers:
                    self.cluster.http.open(f"http://{WEB_SERVERS[number]}/v5/market/orderbook?category=spot&symbol=TAGGED", timeout=2).close()
            except OSError as error:
                return error
            return None

        for number in numbers:
            command = ["taskset", "-c", self.cluster.cpus, self.cluster.launcher, "web", "-c", self.cluster.file, "--session", str(WEB_SESSION),
                       "--port", WEB_SERVERS[number].split(":")[1], "--requests-per-second", "5000", "--connections", "5000"]
            with open(self.trial.work / f"web-{number}.txt", "ab") as log:
                self.servers[number] = subprocess.Popen(command, stdout=log, stderr=log)
        await_that("the web API", trouble)

    def signal(self, server: int, number: int) -> None:
        self.trial.say("signal", number, "to web server", server)
        if self.servers[server].poll() is not None:
            self.trial.broken.append(("node-exited", f"web server {server}"))
        else:
            os.kill(self.servers[server].pid, number)

    def start(self, *command: object) -> None:
        with open(self.trial.work / "annex.txt", "a") as log:
            client = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        self.clients.append(client)
        if not client.stdout or client.stdout.readline().strip() != "done":
            raise RuntimeError("a client of the annex could not start")

    def stop(self) -> None:
        """The first client reads the feeds, so it is the last to stop."""
        for client in reversed(self.clients):
            if client.communicate()[0].strip() != "done":
                raise RuntimeError("a client of the annex has died")
        for server in self.servers.values():
            server.kill()
        if self.offices:
            self.offices.stop()

    def judge(self) -> str:
        command = [sys.executable, "-B", HOME / "judge.py", self.trial.record, *["--plants"] * self.trial.options.plants]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
