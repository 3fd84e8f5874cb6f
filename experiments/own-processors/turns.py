#!/usr/bin/env python3
"""Overloads a venue on one machine, and changes where its threads may run every few seconds. See README.md."""

import contextlib
import os
import random
import re
import runpy
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

TURN_S, SETTLING_S = 3.0, 0.7
profile = runpy.run_path(str(Path(__file__).parent.parent / "venue-profile/profile.py"))["main"].__globals__


def arrange(variant: str, threads: list[Any], cpus: list[int]) -> None:
    deciding = [thread for thread in threads if thread.name.endswith("/core")]
    own = cpus[1 : 1 + len(deciding)] if len(cpus) > 2 * len(deciding) else []
    rest = [cpu for cpu in cpus if cpu not in own]
    few = rest[: len(rest) // 3]
    for thread in threads:
        is_load = thread.node.startswith(("load", "bench"))
        has_sockets = re.search(r"/order|^load$", thread.name)
        if variant in ("none", "nice") or not own:
            allowed = cpus
        elif thread in deciding:
            allowed = [own[deciding.index(thread)]]
        elif variant == "divided":
            allowed = rest[len(few) :] if has_sockets else few
        else:
            allowed = cpus if variant == "pinned" and is_load else rest
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread.tid, allowed)
            os.setpriority(os.PRIO_PROCESS, thread.tid, -5 if variant == "nice" and thread in deciding else 0)


def take_turns(variants: list[str], root: int, cluster: Path, ended: float, out: Path) -> None:
    nodes = tomllib.loads(cluster.read_text())["node"]
    ports = {node["name"]: node["port"] for node in nodes if node["name"].startswith("orders")}
    cpus = sorted(os.sched_getaffinity(0))
    threads = list(profile["sample"](root).threads)
    found: dict[str, list[str]] = {variant: [] for variant in variants}
    time.sleep(TURN_S)
    while time.time() + TURN_S * len(variants) < ended:
        for variant in random.sample(variants, len(variants)):
            arrange(variant, threads, cpus)
            time.sleep(SETTLING_S)
            before = measure(ports)
            time.sleep(TURN_S - SETTLING_S)
            after = measure(ports)
            rate = sum((after[name][1] - then[1]) / (after[name][0] - then[0]) for name, then in before.items() if name in ports)
            idle, withheld = ((after[name][1] - before[name][1]) / (after[name][0] - before[name][0]) for name in ("idle", "withheld"))
            found[variant].append(f"{rate / 1e3:.0f}/{idle:.1f}/{withheld:.1f}")
    lines = [f"{variant}: {' '.join(turns)}" for variant, turns in found.items()]
    (out / "favour").write_text("thousands a second/idle/withheld\n" + "\n".join(lines) + "\n")


def measure(ports: dict[str, int]) -> dict[str, tuple[float, float]]:
    ticks = [int(word) / profile["TICKS"] for word in Path("/proc/stat").read_text().split()[1:9]]
    counts = {"idle": (time.time(), ticks[3] + ticks[4]), "withheld": (time.time(), ticks[7])}
    for name, port in ports.items():
        while not (status := profile["status"](port)):
            time.sleep(0.01)
        counts[name] = (time.time(), profile["executed"](status))
    return counts


def main() -> None:
    text = Path("workloads/crash.toml").read_text().replace("rate = 300000", "rate = 360000").replace("-17.0", "-20.0")
    Path(".meridian").mkdir(exist_ok=True)
    Path(".meridian/turns.toml").write_text(text.replace("seconds = 45", "seconds = 56").replace("seconds = 10", "seconds = 1"))
    variants = [f"--favour={variant}" for variant in ("none", "nice", "pinned", "alone", "divided")]
    sys.argv[1:1] = [".meridian/turns.toml", "--no-check", "--no-faults", *variants]
    profile["favour"] = take_turns
    profile["main"]()
    print(Path(".meridian/profile/favour").read_text())


if __name__ == "__main__":
    main()
