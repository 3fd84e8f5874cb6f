"""Runs a command, and samples the memory, threads, descriptors and disk of each Java process under it.

Usage: sample.py OUT COMMAND...
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

SAMPLE_EVERY_S = 60
CENSUS_EVERY_SAMPLES = 5
LEAST_FREE_BYTES = 10 << 30
MB = 1 << 20


def descendants(pid: int) -> Iterator[int]:
    yield pid
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            for child in children.read_text().split():
                yield from descendants(int(child))
        except OSError:
            continue


def output_of(*command: object) -> str:
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=20, check=False).stdout


def number(pattern: str, text: str, unit: int = 1) -> float | None:
    found = re.search(pattern, text)
    return round(int(found[1]) / unit, 1) if found else None


def sample(pid: int, minute: int, out: Path) -> dict[str, object] | None:
    process = Path(f"/proc/{pid}")
    arguments = (process / "cmdline").read_text().split("\0")[:-1]
    if "meridian.operator.Main" not in arguments:
        return None
    command, *rest = arguments[arguments.index("meridian.operator.Main") + 1 :]
    status = (process / "status").read_text()
    row: dict[str, object] = {
        "minute": minute,
        "name": command,
        "pid": pid,
        "resident_mb": number(r"VmRSS:\s+(\d+)", status, 1024),
        "anonymous_mb": number(r"RssAnon:\s+(\d+)", status, 1024),
        "threads": number(r"Threads:\s+(\d+)", status),
        "descriptors": len(os.listdir(process / "fd")),
    }
    if command != "node":
        return row
    name = row["name"] = rest[0]
    directory = Path(rest[rest.index("--cluster") + 1]).parent
    jcmd = Path(arguments[0]).with_name("jcmd")
    native = output_of(jcmd, pid, "VM.native_memory")
    (out / f"{name}.{minute}.native").write_text(native)
    row["direct_mb"] = number(r"Other \(reserved=\d+KB, committed=(\d+)", native, 1024)
    row["disk_mb"] = number(r"(\d+)", output_of("du", "-sm", directory / name))
    # A census collects the whole heap, which would hide garbage that piles up. So the second of each kind is spared.
    if minute % CENSUS_EVERY_SAMPLES == 0 and not name.endswith("2"):
        census = output_of(jcmd, pid, "GC.class_histogram")
        (out / f"{name}.{minute}.classes").write_text(census)
        # Fillers are the gaps that a collection leaves.
        classes = re.findall(r"^ *\d+: +\d+ +(\d+) +(\S+)", census, re.MULTILINE)
        row["live_mb"] = round(sum(int(size) for size, kind in classes if "vm.Filler" not in kind) / MB, 1) or None
    return row


def main(out: Path, command: list[str]) -> int:
    out.mkdir(parents=True)
    flags = f"-XX:NativeMemoryTracking=summary -XX:+StartAttachListener -Xlog:gc:file={out}/gc-%p.log"
    with (
        subprocess.Popen(command, env=os.environ | {"MERIDIAN_JVM_FLAGS": flags}) as run,
        (out / "samples.jsonl").open("w", buffering=1) as samples,
    ):
        start, minute = time.monotonic(), 0
        while True:
            minute += 1
            try:
                return run.wait(max(0, start + minute * SAMPLE_EVERY_S - time.monotonic()))
            except subprocess.TimeoutExpired:
                pass
            if shutil.disk_usage(out).free < LEAST_FREE_BYTES:
                print("the disk is nearly full, so the run is ended", file=sys.stderr)
                run.terminate()
            for pid in descendants(run.pid):
                try:
                    row = sample(pid, minute, out)
                except (OSError, subprocess.TimeoutExpired):  # A fault has struck it.
                    continue
                if row:
                    print(json.dumps(row), file=samples)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), sys.argv[2:]))
