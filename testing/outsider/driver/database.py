"""A PostgreSQL server beside the history's node, for sql=1."""

from __future__ import annotations

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

AS_NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
FILLS = """select execution_id, case side when 'Buy' then 1 else 2 end, sequence, time_nanos, account_id, instrument_id, order_ref, price, quantity,
           open_quantity, fee, proceeds, funding from fills where instrument_id < 501"""  # The annex's books begin there.


def describe_database(work: Path) -> None:
    (work / "history.toml").write_text('host = "127.0.0.1"\ndatabase = "postgres"\nuser = "meridian"\npassword = ""\n')


class Database:
    def __init__(self, host: Any, work: Path, cpus: str) -> None:
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.enter, self.log, self.cpus = host.enter, work / "postgres.txt", cpus
        self.directory, self.backup = Path("/dev/shm/postgres"), Path("/dev/shm/postgres.old")
        self.process: subprocess.Popen[bytes] | None = None
        initdb = [str(self.programs / "initdb"), "-D", str(self.directory), "-U", "meridian", "--auth=trust", "--no-locale"]
        subprocess.run([*AS_NOBODY, *initdb], cwd="/", stdout=subprocess.DEVNULL, check=True)
        describe_database(work)
        self.start()

    def start(self) -> None:
        (self.directory / "postmaster.pid").unlink(missing_ok=True)
        server = [str(self.programs / "postgres"), "-D", str(self.directory), "-h", "127.0.0.1", "-k", "", "--shared_buffers=512MB"]
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen([*self.enter, "taskset", "-c", self.cpus, *AS_NOBODY, *server], cwd="/", stdout=log, stderr=log)

    def signal(self, number: int) -> None:
        """Each of the server's processes leads a group of its own, so they are found as its children."""
        assert self.process
        self.process.send_signal(signal.SIGSTOP)
        for pid in *map(int, Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()), self.process.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self) -> None:
        assert self.process
        self.signal(signal.SIGKILL)
        self.process.wait()

    def back_up(self) -> None:
        self.signal(signal.SIGSTOP)
        shutil.rmtree(self.backup, ignore_errors=True)
        subprocess.run(["cp", "-a", self.directory, self.backup], check=True)
        self.signal(signal.SIGCONT)

    def restore(self) -> None:
        shutil.rmtree(self.directory)
        self.backup.rename(self.directory)

    def export_fills(self, path: Path) -> None:
        psql = [str(self.programs / "psql"), "-h", "127.0.0.1", "-U", "meridian", "-d", "postgres", "-At", "-F", " ", "-o", str(path), "-c", FILLS]
        subprocess.run([*self.enter, *psql], check=True)
