#!/usr/bin/env python3
"""Offers a real cluster twice its capacity for 30 s. See README.md. Run it as root, in a network namespace of its own."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

CALM_S, OVERLOAD_S, AFTER_S = 12, 30, 8
PHASE = """
[[phase]]
seconds = {seconds}
rate = {rate}
measured = {measured}
arrivals = "poisson"
instrument_zipf = 1.1
session_zipf = 0.8
mix = {{ limit = 0.46, cancel = 0.3, replace = 0.16, ioc = 0.045, fok = 0.004, market = 0.019, close = 0.01, mass_cancel = 0.002 }}
sweep_levels = 2
price_move_pct = 0.0
resend_share = 0.001
invalid_share = 0.001
reconnects_per_s = 2
slow_reader_share = 0.0
"""


def workload(sessions: int, capacity: int, failover: bool) -> str:
    text = f'name = "twice"\nseed = 5\nsessions = {sessions}\naccounts = {sessions}\ninstruments = 40\n'
    text += "perpetual_share = 0.7\nresting_orders = 20000\nbook_levels = 100\n"
    for seconds, rate in (CALM_S, capacity // 2), (OVERLOAD_S, 2 * capacity), (AFTER_S, capacity // 2):
        text += PHASE.format(seconds=seconds, rate=rate, measured="false" if seconds == CALM_S else "true")
    return text + ('\n[[fault]]\nat_s = 25\naction = "kill"\ntarget = "leader"\nfor_s = 5\n' if failover else "")


def tc(command: str) -> str:
    return subprocess.run(["tc", *command.split()], check=True, capture_output=True, text=True).stdout


def narrow(cluster: Path, role: str, megabits: float, packets: int) -> None:
    """All that the role sends from its service ports shares one link."""
    tc("qdisc add dev lo root handle 1: htb")
    tc(f"class add dev lo parent 1: classid 1:1 htb rate {megabits}mbit burst 16k quantum 1500")
    tc(f"qdisc add dev lo parent 1:1 handle 2: pfifo limit {packets}")
    for node in tomllib.loads(cluster.read_text())["node"]:
        if role in node["roles"]:
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {node['port'] + 2} 0xffff flowid 1:1")


def link_use(megabits: float) -> float:
    """Seconds for which the link has been busy."""
    return int(re.findall(r"Sent (\d+) bytes", tc("-s class show dev lo"))[0]) * 8 / 1e6 / megabits


def core_use(data: Path) -> float:
    """Seconds for which the busiest thread of a witness has run."""
    used = [0]
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text()
            if str(data) in words and "\0matching-1\0" in words:
                used += [int((task / "schedstat").read_text().split()[0]) for task in (process / "task").iterdir()]
        except OSError:
            continue
    return max(used) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to ./meridian bench.")
    parser.add_argument("limit", choices=["core", "replicas-link", "clients-link"])
    parser.add_argument("capacity", type=int, help="requests a second; the result says how well it fits")
    parser.add_argument("--megabits", type=float, default=10)
    parser.add_argument("--packets", type=int, default=1000, help="the length of the link's queue")
    parser.add_argument("--sessions", type=int, default=1500)
    parser.add_argument("--failover", action="store_true")
    parser.add_argument("--meridian", default="./meridian")
    parser.add_argument("--report", type=Path, default=Path(".meridian/twice.json"))
    options, others = parser.parse_known_args()
    environment = dict(os.environ)
    if options.limit == "core":
        environment["MERIDIAN_JVM_FLAGS"] = "-XX:CompileCommand=quiet -XX:CompileCommand=exclude,meridian.core.*::*"
    Path(".meridian").mkdir(exist_ok=True)
    options.report.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=".meridian") as directory:
        data = Path(directory).resolve()
        (data / "twice.toml").write_text(workload(options.sessions, options.capacity, options.failover))
        log = data / "log"
        command = [options.meridian, "bench", data / "twice.toml", "--data", data, "--report", options.report]
        with log.open("w") as out:
            bench = subprocess.Popen([*command, "--gateways", "2", *others], stdout=out, stderr=out, env=environment)
        while bench.poll() is None and "trading for" not in log.read_text():
            time.sleep(0.05)
        began = time.monotonic()
        if options.limit != "core":
            role = "orders" if options.limit == "clients-link" else "gateway"
            narrow(next(data.glob("**/cluster.toml")), role, options.megabits, options.packets)
        uses = []
        for second in 2, CALM_S, CALM_S + OVERLOAD_S:
            time.sleep(max(0, began + second - time.monotonic()))
            uses.append(core_use(data) if options.limit == "core" else link_use(options.megabits))
        if options.limit != "core":
            print(re.findall(r"Sent .*", tc("-s qdisc show dev lo parent 1:1"))[-1])
            time.sleep(AFTER_S)
            tc("qdisc delete dev lo root")
        bench.wait()
        print(log.read_text().splitlines()[-1])
    report = json.loads(options.report.read_text())
    calm = (uses[1] - uses[0]) / (CALM_S - 2)
    overload = report["phases"][1]
    print(f"in the calm the limit was {calm:.0%} busy, which makes a capacity of {options.capacity / 2 / calm:.0f}")
    print(f"in the overload it was {(uses[2] - uses[1]) / OVERLOAD_S:.0%} busy, and {overload['executed_rate']} were executed")
    print(f"closes shed {report['closes_shed']}; {report['traffic']['disconnections']}")
    print({reason: count for reason, count in report["traffic"]["rejections"].items() if re.match("Overl|Dead|Refu|No", reason)})
    print("p99 by second:", *(second["p99_us"] // 1000 for second in report["seconds"]))


if __name__ == "__main__":
    main()
