#!/usr/bin/env python3
"""alternate.py WORKLOAD DATA LAUNCHER...: runs the timed process of each build's `bench --core-only` three times, alternately.

Each build records its own tape in DATA, and is stopped as soon as it has started that process, whose command is then used.
"""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def timed_command(bench: int) -> list[str]:
    while True:
        time.sleep(0.5)
        for child in subprocess.run(["pgrep", "-P", str(bench)], capture_output=True, text=True, check=False).stdout.split():
            command = Path(f"/proc/{child}/cmdline").read_text().split("\0")[:-1]
            if "meridian.harness.core.Timing" in command:
                environment = Path(f"/proc/{child}/environ").read_text().split("\0")
                return ["env", *(entry for entry in environment if entry.startswith("CLASSPATH=")), *command]


def record(launcher: str) -> tuple[int, list[str]]:
    """Returns the measured requests, and the command that times them."""
    arguments = [launcher, "bench", sys.argv[1], "--core-only", "--keep", "--data", sys.argv[2]]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True, start_new_session=True) as bench:
        assert bench.stdout
        line = next(line for line in bench.stdout if line.startswith("measured phases"))
        command = timed_command(bench.pid)
        os.killpg(bench.pid, signal.SIGKILL)
    return int(line.split()[2].replace(",", "")), command


def main() -> None:
    launchers = sys.argv[3:]
    with ThreadPoolExecutor() as pool:
        tapes = list(pool.map(record, launchers))
    for _ in range(3):
        for launcher, (requests, command) in zip(launchers, tapes, strict=True):
            subprocess.run(command, check=True)
            result = json.loads(Path(command[-1]).read_text())
            print(
                f"{Path(sys.argv[1]).stem} {launcher}: {result['nanos'] // requests} ns,",
                f"processor {result['cpuNanos'] // requests}, {result['fills']} fills",
                flush=True,
            )


if __name__ == "__main__":
    main()
