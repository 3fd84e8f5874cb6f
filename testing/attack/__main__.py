"""Attacks a local cluster's first front end, and reports what honest clients of that front end went through."""

import argparse
import multiprocessing
import os
import sys
import time
from collections import Counter
from pathlib import Path

import venue
import attacks
import victims

ATTACKERS = 4
CALM_SECONDS = 2


def thread_seconds(pids):
    seconds = Counter()
    for node, pid in pids.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name, figures = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                seconds[f"{node} {name.split('/')[-1]}"] += sum(map(int, figures.split()[11:13])) / os.sysconf("SC_CLK_TCK")
            except OSError:
                pass
    return seconds


def resident_megabytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def events():
    return Counter((node["name"], str(event)) for node in venue.NODES for event in venue.status(node)["events"])


def strike(attack, number, until, results):
    os.setsid()
    try:
        results.put(attack(number, lambda: time.monotonic() < until))
    except OSError as error:
        print(f"  attacker {number} was stopped: {error!r}")
        results.put(0)


def describe(waits):
    return f"{waits[len(waits) // 2]:7.0f} {waits[-1]:7.0f}" if waits else f"{'-':>7} {'-':>7}"


def run(name, seconds):
    pids = {node["name"]: venue.status(node)["pid"] for node in venue.NODES}
    stop, results, blows = multiprocessing.Event(), multiprocessing.Queue(), multiprocessing.Queue()
    for victim in victims.ALL:
        multiprocessing.Process(target=victims.watch, args=(victim, stop, results), daemon=True).start()
    earlier_events, memory = events(), [resident_megabytes(pids[venue.FRONT_END["name"]])]
    time.sleep(CALM_SECONDS)

    start, earlier_seconds = time.monotonic(), thread_seconds(pids)
    for number in range(ATTACKERS):
        multiprocessing.Process(target=strike, args=(attacks.ALL[name], number, start + seconds, blows), daemon=True).start()
    while time.monotonic() < start + seconds:
        memory.append(resident_megabytes(pids[venue.FRONT_END["name"]]))
        time.sleep(0.2)
    busiest = (thread_seconds(pids) - earlier_seconds).most_common(4)
    struck = sum(blows.get() for _ in range(ATTACKERS))
    end = time.monotonic()
    time.sleep(CALM_SECONDS)
    stop.set()

    print(f"{name}: {struck / seconds:,.0f} a second; memory {memory[0]} to {max(memory)} MB; load {os.getloadavg()[0]:.0f}")
    print("  busiest threads: " + ", ".join(f"{thread} {used / seconds:.0%}" for thread, used in busiest))
    print(f"  {'ms':10}{'calm':>7} {'worst':>7}  {'attack':>7} {'worst':>7}")
    for victim, waits, failures in sorted(results.get() for _ in victims.ALL):
        calm, attacked = (sorted(1e3 * (to - since) for since, to in waits[1:] if (to > start and since < end) == during)
                          for during in (False, True))
        print(f"  {victim:10}{describe(calm)}  {describe(attacked)}", *Counter(failures).most_common(2))
    for node, event in events() - earlier_events:
        print(f"  {node}: {event}")
    sys.stdout.flush()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("attacks", nargs="*", help="all whose names contain one of these; by default, all")
parser.add_argument("--seconds", type=float, default=4)
parser.add_argument("--history", type=int, default=2_400_000, help="responses that the attackers' sessions get first")
arguments = parser.parse_args()
venue.open_sessions()
venue.make_history(arguments.history)
for chosen in attacks.ALL:
    if any(part in chosen for part in arguments.attacks or [""]) and (venue.TLS or "handshakes" not in chosen):
        run(chosen, arguments.seconds)
