"""What the drills share: a venue that `meridian up` has made, and a list of what did not hold."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

broken: list[str] = []


def expect(holds: object, promise: str, evidence: object = "") -> None:
    print("held  " if holds else "BROKEN", promise, "" if evidence == "" else f"({evidence})", flush=True)
    if not holds:
        broken.append(promise)


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = time.monotonic() + seconds
    while not (found := bool(condition())) and time.monotonic() < end:
        time.sleep(0.25)
    return found


class Venue:
    def __init__(self, work: Path) -> None:
        self.work, self.directory = work, work / "disk/venue"
        self.launcher = Path("meridian").resolve()
        self.addresses: dict[str, list[str]] = {}
        self.helpers: list[subprocess.Popen[bytes]] = []

    def attempt(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(self.launcher), *map(str, arguments), "-c", str(self.directory)]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def __call__(self, *arguments: object) -> str:
        if (done := self.attempt(*arguments)).returncode:
            raise RuntimeError(f"meridian {arguments}: {done.stdout}")
        return done.stdout

    def up(self, *options: str) -> None:
        for kind, addresses in re.findall(r"^  (\w+) +(\S*127\.0\.0\.1.*)$", self("up", *options), re.MULTILINE):
            self.addresses[kind] = addresses.split()

    def password(self, session: int) -> str:
        return re.findall(rf"^{session}=(.*)$", (self.directory / "passwords").read_text(), re.MULTILINE)[-1]

    def statuses(self) -> dict[str, dict[str, Any]]:
        return {status["name"]: status for status in json.JSONDecoder().raw_decode(self.attempt("status", "--json").stdout)[0]}

    def kill(self, *prefixes: str) -> None:
        for pid in [status["pid"] for name, status in self.statuses().items() if name.startswith(prefixes) and "pid" in status]:
            os.kill(pid, signal.SIGKILL)

    def start(self, log: str, *command: object) -> subprocess.Popen[bytes]:
        with open(self.work / log, "ab") as output:
            self.helpers.append(subprocess.Popen(list(map(str, command)), stdout=output, stderr=output))
        return self.helpers[-1]


@contextmanager
def drill() -> Iterator[Venue]:
    venue = Venue(Path(tempfile.mkdtemp(prefix="drill-")))
    venue.directory.parent.mkdir()
    try:
        yield venue
    finally:
        for helper in venue.helpers:
            helper.kill()
        venue.attempt("down")
    if broken:
        sys.exit(f"{len(broken)} did not hold; the logs are in {venue.work}")
    shutil.rmtree(venue.work, ignore_errors=True)
    print("every promise held")
