"""Two servers of the back office, for office=1. They run beside the history's database, which listens only on its own loopback."""

from __future__ import annotations

import signal
import subprocess
from typing import Any

from cluster import await_that

# As in annex/customers_market.py.
HOLDING_ACCOUNT, PORTS = 20_160, (7710, 7711)


class Offices:
    def __init__(self, trial: Any) -> None:
        self.trial, self.cluster, self.enter = trial, trial.cluster, trial.cluster.database.enter
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        self.start(0, 1)

    def start(self, *numbers: int) -> None:
        def is_silent() -> bool:
            return any(not subprocess.check_output([*self.enter, "ss", "-Hltn", f"sport = :{PORTS[number]}"]) for number in numbers)

        for number in numbers:
            command = [*self.enter, "taskset", "-c", self.cluster.cpus, self.cluster.launcher, "office", "-c", self.cluster.file,
                       "--holding-account", str(HOLDING_ACCOUNT), "--port", str(PORTS[number])]
            with open(self.trial.work / f"office-{number}.txt", "ab") as log:
                self.servers[number] = subprocess.Popen(command, stdout=log, stderr=log)
        await_that("the back office", is_silent)

    def signal(self, server: int, number: int) -> None:
        self.trial.say("signal", number, "to the back office's server", server)
        if self.servers[server].poll() is not None:
            self.trial.broken.append(("node-exited", f"the back office's server {server}"))
        self.servers[server].send_signal(number)

    def stop(self) -> None:
        for server in self.servers:
            self.signal(server, signal.SIGKILL)
