#!/usr/bin/env python3
"""Starts `meridian up`, leaves it alone, and prints the processor time and the wake-ups of each kind of thread.

    experiments/idle/measure.py LAUNCHER [FROM:TO ...]    seconds after `up` returned; 30:60 and 300:360 by default
"""
import collections
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def sample(home):
    """Nanoseconds and wake-ups by process, node and thread. The thread "all" also counts threads that have ended."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if "meridian.operator.Main" not in words or home not in " ".join(words):
                continue
            command, *rest = words[words.index("meridian.operator.Main") + 1 :]
            node = re.sub(r"-\w\d?$", "", rest[0] if command == "node" else command)
            times = (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
            found[process.name, node, "all"] = (sum(map(int, times)) * 1e9 / os.sysconf("SC_CLK_TCK"), 0)
            for task in (process / "task").iterdir():
                nanos, _, runs = (task / "schedstat").read_text().split()
                name = re.sub(r"[-# ]*\d+", "", (task / "comm").read_text().strip())
                found[task.name, node, name] = (int(nanos), int(runs))
        except (FileNotFoundError, ProcessLookupError):
            continue
    return found


def report(before, after, seconds):
    share, wakes = collections.Counter(), collections.Counter()
    for key, (nanos, runs) in after.items():
        earlier = before.get(key, (0, 0))
        share[key[1:]] += (nanos - earlier[0]) / 1e9 / seconds
        wakes[key[1:]] += (runs - earlier[1]) / seconds
    for (node, name), used in [row for row in share.most_common() if row[0][1] != "all"][: int(os.getenv("ROWS", "25"))]:
        print(f"{used:7.4f} {wakes[node, name]:6.0f}/s  {node:11} {name}")
    total = sum(used for (_, name), used in share.items() if name == "all")
    print(f"{total:.3f} processors, {sum(wakes.values()):.0f} wake-ups a second", flush=True)


with tempfile.TemporaryDirectory() as home:
    launcher, environment = os.path.abspath(sys.argv[1]), {**os.environ, "MERIDIAN_CLUSTER": home}
    subprocess.run([launcher, "up"], env=environment, check=True, stdout=subprocess.DEVNULL)
    started = time.monotonic()
    try:
        for window in sys.argv[2:] or ["30:60", "300:360"]:
            first, last = map(int, window.split(":"))
            time.sleep(max(0, started + first - time.monotonic()))
            before = sample(home)
            time.sleep(last - first)
            print(f"From {first} s to {last} s:")
            report(before, sample(home), last - first)
    finally:
        subprocess.run([launcher, "down"], env=environment, stdout=subprocess.DEVNULL)
