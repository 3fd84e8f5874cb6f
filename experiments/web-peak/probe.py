#!/usr/bin/env python3
"""Runs the traffic of web.toml at other rates and sizes, and prints each phase's processors by kind of thread. See README.md."""

import argparse
import collections
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "experiments/venue-profile")
import profile as venue  # noqa: E402

SHARES = ("web_sessions", "web_requests", "rest_sessions", "fix_sessions", "fix_requests")


def workload(options, phases):
    head, *_, phase = Path("workloads/web.toml").read_text().split("[[phase]]")
    values = {"sessions": options.sessions, "accounts": options.sessions // 3, "resting_orders": options.resting}
    for key, value in {**values, **dict(zip(SHARES, options.shares.split(",")))}.items():
        head = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", head)
    for number, (rate, seconds) in enumerate(phases, 1):
        text = phase.replace("seconds = 60", f"seconds = {seconds}").replace("rate = 300000", f"rate = {round(rate * 1000)}")
        head += "[[phase]]" + text.replace("measured = true", f"measured = {str(number == len(phases)).lower()}") + "\n"
    return head


def processes(root):
    """A web server that WEBS has named goes by its directory."""
    found = venue.java_processes(root)
    for pid in found:
        words = Path(f"/proc/{pid}/cmdline").read_text()
        if "\0web\0" in words:
            found[pid] = "web" + next((Path(each).name for each in os.environ.get("WEBS", "-").split(",") if f"{each}/lib/" in words), "")
    return found


def kinds(samples):
    groups = collections.defaultdict(list)
    for thread, shares in venue.usage(samples).items():
        name = "jit" if "Compile" in thread.name else "gc" if re.match("Z[A-Z]|GC |G1 |Shen|VM Thread", thread.name) else venue.kind(thread.name).split("/")[-1]
        groups[f"{venue.kind(thread.node)}:{name}"].append(shares)
    totals = sorted(((sum(shares[0] for shares in group), name, group[0]) for name, group in groups.items()), reverse=True)
    return ", ".join(f"{name} {total:.2f}" + (f"({busiest[0]:.2f}+{busiest[1]:.2f})" if total > 0.8 else "") for total, name, busiest in totals if total >= 0.04)


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to ./meridian bench.")
    parser.add_argument("phases", help="THOUSANDS:SECONDS, with commas between")
    parser.add_argument("--sessions", type=int, default=60_000)
    parser.add_argument("--resting", type=int, default=1_000_000)
    parser.add_argument("--shares", default="0.8,0.25,0.5,0.05,0.1", help=",".join(SHARES))
    parser.add_argument("--no-check", action="store_true")
    options, others = parser.parse_known_args()
    phases = [tuple(map(float, phase.split(":"))) for phase in options.phases.split(",")]
    with tempfile.TemporaryDirectory() as work:
        log, file = Path(work, "log"), Path(work, "web.toml")
        file.write_text(workload(options, phases))
        bench = subprocess.Popen(["./meridian", "bench", file, "--data", f"{work}/data", *others], stdout=log.open("w"), stderr=subprocess.STDOUT)
        while bench.poll() is None and "trading for" not in log.read_text():
            time.sleep(0.05)
        began = time.time() + 0.5
        if bench.poll() is None:
            nodes = processes(bench.pid)
            venue.java_processes = lambda root: nodes
            for rate, seconds in phases:
                time.sleep(max(0, began + 0.3 - time.time()))
                first = venue.sample(bench.pid)
                began += seconds
                time.sleep(max(0, began - 0.5 - time.time()))
                samples = [first, venue.sample(bench.pid)]
                print(f"{rate:.0f},000 a second: {venue.machine(samples)}\n  {kinds(samples)}", flush=True)
        while options.no_check and bench.poll() is None and "checking" not in log.read_text():
            time.sleep(0.1)
        if options.no_check:
            bench.send_signal(signal.SIGTERM)
        bench.wait()
        print(*re.findall(r"(?m)(?:not yet checked: |^)((?:Phase|Lag|Orders| +by |PASSED|FAILED|NOT SHOWN|MISSED|meridian:).*)", log.read_text()), sep="\n")


main()
