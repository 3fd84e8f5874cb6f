#!/usr/bin/env python3
"""Runs a workload with ./meridian bench, and says where the processors and the waits went. See README.md."""

import argparse
import collections
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomllib

TICKS = os.sysconf("SC_CLK_TCK")
FRONT_END_FIGURES = ("risk_behind", "credits", "requests_in_flight", "orders_shed")
STALL_MS = 10
SUMMARY_CHARACTERS = 1950


@dataclass(frozen=True)
class Thread:
    node: str
    name: str
    tid: int


@dataclass(frozen=True)
class Sample:
    at: float
    # So far: seconds running, waiting for a processor and running in the kernel, and turns on a processor.
    threads: dict[Thread, tuple[float, float, float, int]]
    machine: list[int]
    packets: list[int]
    statuses: dict[str, dict[str, Any]]


def shrink(text: str, length: float, scale: float, faults: bool) -> str:
    """Shortens every phase, with the same drift a second, and scales the rates and the numbers of things."""
    if not faults:
        text = text.split("[[fault]]")[0]
    timed = r"(?m)^(seconds|at_s|for_s|price_move_pct) = (\S+)"
    counted = r"(?m)^(rate|sessions|accounts|resting_orders|offline_positions|reconnects_per_s) = (\d+)"
    if length != 1:
        text = re.sub(timed, lambda m: f"{m[1]} = {float(m[2]) * length:.1f}", text)
    return re.sub(counted, lambda m: f"{m[1]} = {round(int(m[2]) * scale)}", text)


def java_processes(root: int) -> dict[int, str]:
    found = {}
    waiting = [root]
    while waiting:
        pid = waiting.pop()
        try:
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                waiting += map(int, children.read_text().split())
        except OSError:
            continue
        if words[0].endswith("java"):
            named = [word for word in words if re.fullmatch(r"[a-z]+-\d+", word)]
            found[pid] = "bench" if pid == root else named[-1] if named else f"load-{pid}"
    return found


def sample(root: int, ports: dict[str, int] | None = None) -> Sample:
    with ThreadPoolExecutor(32) as pool:
        statuses = dict(zip(ports or {}, pool.map(status, (ports or {}).values()), strict=True))
    at = time.time()
    threads = {}
    for pid, node in java_processes(root).items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                head, _, fields = (task / "stat").read_text().rpartition(") ")
                ran, waited, turns = (task / "schedstat").read_text().split()
            except OSError:
                continue
            thread = Thread(node, head.partition("(")[2], int(task.name))
            threads[thread] = (int(ran) / 1e9, int(waited) / 1e9, int(fields.split()[12]) / TICKS, int(turns))
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ours = [line for line in lines if re.fullmatch(r"cpu\d+", line[0]) and int(line[0][3:]) in os.sched_getaffinity(0)]
    ticks = [sum(int(line[column]) for line in ours) for column in range(1, 9)]
    return Sample(at, threads, ticks, packets(), statuses)


def packets() -> list[int]:
    """All that TCP has sent, those with data, and the acknowledgements that a timer sent."""
    counts: dict[str, str] = {}
    for file in ("snmp", "netstat"):
        rows = [line.split() for line in Path("/proc/net", file).read_text().splitlines() if line.startswith("Tcp")]
        counts.update(zip(*rows, strict=True))
    return [int(counts[name]) for name in ("OutSegs", "TCPOrigDataSent", "DelayedACKs")]


def tell_profiler(pid: int, library: Path, command: str) -> None:
    """Speaks the JVM's attach protocol, since a jcmd for each process would take the processors being measured."""
    door = Path(f"/tmp/.java_pid{pid}")
    try:
        with socket.socket(socket.AF_UNIX) as link:
            link.connect(str(door))
            if struct.unpack("3i", link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0] != pid:
                raise OSError("the socket is that of another container's JVM")
            link.sendall(f"1\0load\0{library}\0true\0{command}\0".encode())
            link.recv(4096)
    except OSError as error:
        print(f"no profile of {pid}: {error}")


def follow(cluster: Path, began: float, ended: float, out: Path) -> None:
    """Five times a second, how many thousands of records each node is behind the newest, to show which stage stalls."""
    ports = {node["name"]: node["port"] for node in tomllib.loads(cluster.read_text())["node"]}
    names = [name for name in ports if kind(name) in ("sequencer", "relay", "matching", "risk")]
    lines = ["   at  k/s  " + " ".join(f"{name[:4]}{name[-1]}" for name in names) + "  | orders-1"]
    before = (time.time(), 0)
    while time.time() < ended:
        time.sleep(0.2)
        statuses = {name: status(ports[name]) for name in [*names, "orders-1"]}
        places = [statuses[name].get("sequence", statuses[name].get("head")) for name in names]
        now = (time.time(), max(place or 0 for place in places))
        behind = " ".join("    -" if place is None else f"{(now[1] - place) / 1e3:5.0f}" for place in places)
        desk = " ".join(f"{key} {statuses['orders-1'].get(key)}" for key in FRONT_END_FIGURES)
        lines.append(f"{now[0] - began:5.1f} {(now[1] - before[1]) / (now[0] - before[0]) / 1e3:4.0f}  {behind}  | {desk}")
        before = now
    (out / "timeline").write_text("\n".join(lines) + "\n")


def favour(patterns: list[str], root: int, cluster: Path, ended: float, out: Path) -> None:
    """Raises the priority of the threads whose names match each pattern in turn, and notes what one front end then gets done."""
    port = next(node["port"] for node in tomllib.loads(cluster.read_text())["node"] if node["name"] == "orders-1")
    threads = list(sample(root).threads)
    rates = collections.defaultdict(list)
    for pattern in itertools.cycle(patterns):
        if time.time() + 3 > ended:
            break
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, thread.tid, -10 if re.search(pattern, thread.name) else 0)
        time.sleep(0.8)
        before, since = status(port), time.time()
        time.sleep(2)
        if before and (after := status(port)):
            done = executed(after) - executed(before)
            rates[pattern].append(f"{done / (time.time() - since) / 1e3:.0f}({after['requests_in_flight'] / 1e3:.1f})")
    lines = [f"{pattern}: {' '.join(each)}" for pattern, each in rates.items()]
    (out / "favour").write_text("thousands a second(in flight)\n" + "\n".join(lines) + "\n")


def status(port: int) -> dict[str, Any]:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/status", timeout=0.2) as answer:
            return dict(json.load(answer))
    except (OSError, ValueError):
        return {}


def kind(name: str) -> str:
    return re.sub(r"[-#]?\d+", "", name)


def usage(samples: list[Sample]) -> dict[Thread, list[float]]:
    """Shares of a processor: running, waiting, and in the kernel. Then turns a second, and the share of its busiest interval."""
    span = samples[-1].at - samples[0].at
    used: dict[Thread, list[float]] = collections.defaultdict(lambda: [0.0] * 5)
    for before, after in zip(samples, samples[1:], strict=False):
        for thread, now in after.threads.items():
            then = before.threads.get(thread, (0, 0, 0, 0))
            for column in range(4):
                used[thread][column] += (now[column] - then[column]) / span
            used[thread][4] = max(used[thread][4], (now[0] - then[0]) / (after.at - before.at))
    return dict(sorted(used.items(), key=lambda item: -item[1][0]))


def grouped(used: dict[Thread, list[float]]) -> dict[str, list[list[float]]]:
    groups = collections.defaultdict(list)
    for thread, shares in used.items():
        name = "jit" if "Compile" in thread.name else f"{kind(thread.node)}:{kind(thread.name).split('/')[-1]}"
        groups[name].append(shares)
    return groups


def by_kind(used: dict[Thread, list[float]]) -> list[str]:
    groups = grouped(used)
    totals = sorted(((sum(s[0] for s in group), name) for name, group in groups.items()), reverse=True)
    return [f"{name} {total:.2f}({groups[name][0][0]:.2f})" for total, name in totals if total >= 0.05]


def by_second(samples: list[Sample]) -> list[str]:
    """What was executed in each second, what room the machine had, who was behind, and how full the heavy threads were."""
    lines = ["k/s|idle,withheld,waiting,jit|k in flight,behind:witness,risk,slower risk|% ran+waited:witness,risk,desk,load"]
    for before, after in itertools.pairwise(samples):
        span = after.at - before.at
        desks = [(before.statuses[name], now) for name, now in after.statuses.items() if kind(name) == "orders"]
        done = sum(executed(now) - executed(then) for then, now in desks if now and then)
        flying = sum(now.get("requests_in_flight", 0) for _, now in desks)
        places = collections.defaultdict(list)
        for name, now in after.statuses.items():
            places[kind(name)].append(now.get("sequence", now.get("head")) or 0)
        newest = max(max(each) for each in places.values())
        witness, risk = newest - statistics.median(places["matching"]), newest - max(places["risk"])
        ticks = [(now - then) / TICKS / span for then, now in zip(before.machine, after.machine, strict=True)]
        groups = grouped(usage([before, after]))
        waiting = sum(shares[1] for group in groups.values() for shares in group)
        heavy = [groups[name][0] for name in ("matching:core", "risk:core", "orders:orders", "load:load") if name in groups]
        lines.append(
            f"{done / span / 1e3:.0f}|{ticks[3] + ticks[4]:.0f},{ticks[7]:.0f},{waiting:.0f},"
            f"{sum(shares[0] for shares in groups['jit']):.1f}|{flying / 1e3:.0f},{witness / 1e3:.0f},{risk / 1e3:.0f},"
            f"{(newest - min(places['risk'])) / 1e3:.0f}|"
            + ",".join(f"{100 * ran:.0f}+{100 * waited:.0f}" for ran, waited, *_ in heavy)
        )
    return lines


def compilers(samples: list[Sample]) -> str:
    """The processors that each kind of process spent on compiling."""
    shares: dict[str, float] = collections.defaultdict(float)
    for thread, (ran, *_) in usage(samples).items():
        shares[kind(thread.node)] += ran if "Compile" in thread.name else 0
    return " ".join(f"{name} {share:.2f}" for name, share in sorted(shares.items()))


def executed(front_end: dict[str, Any]) -> int:
    return int(front_end["requests"] - front_end["orders_shed"])


def machine(samples: list[Sample]) -> str:
    span = TICKS * (samples[-1].at - samples[0].at)
    user, nice, system, idle, disk, irq, soft, steal = (
        (after - before) / span for before, after in zip(samples[0].machine, samples[-1].machine, strict=True)
    )
    sent, data, delayed = (
        (after - before) * TICKS / span / 1e3 for before, after in zip(samples[0].packets, samples[-1].packets, strict=True)
    )
    return (
        f"user {user + nice:.1f} kernel {system + irq + soft:.1f} idle {idle + disk:.1f} withheld {steal:.1f}; "
        f"packets {sent:.0f}k/s, {data:.0f}k with data, {delayed:.0f}k by timer"
    )


def stalls(logs: Path, nodes: dict[int, str], began: float, ended: float) -> list[str]:
    found = []
    for pid, node in nodes.items():
        log = logs / f"{pid}.log"
        pauses = re.findall(r'\[(\d+)ms\] Safepoint "(\w+)".*Total: (\d+) ns', log.read_text() if log.exists() else "")
        found += [(int(ns) / 1e6, node, why, int(at) / 1e3 - began) for at, why, ns in pauses]
    found = [pause for pause in found if pause[0] >= STALL_MS and 0 <= pause[3] <= ended - began]
    return [f"{node} {why} {ms:.0f}ms@{at:.1f}" for ms, node, why, at in sorted(found, reverse=True)]


def recompilations(logs: Path, nodes: dict[int, str], began: float, ended: float) -> list[str]:
    """Each time that a thread left compiled code for a branch or a class that the compiler had not seen."""
    found = []
    for pid, node in nodes.items():
        log = logs / f"{pid}.log"
        traps = re.findall(r"\[(\d+)ms\] cid=.* (\S+)\(.*trap_bci=(.*)", log.read_text() if log.exists() else "")
        found += [(int(at) / 1e3 - began, node, method, why) for at, method, why in traps]
    return [f"{at:.2f} {' '.join(words)}" for at, *words in sorted(found) if 0 <= at <= ended - began]


def outcome(report: dict[str, Any], rates: list[float], top: int) -> list[str]:
    def millis(figures: dict[str, int] | None) -> str:
        return "/".join(f"{figures[key] / 1e3:.1f}" for key in ("p50", "p99", "max") if figures and key in figures)

    lines = [f"violations {report['violation_counts']}"] if report["violation_counts"] else []
    for index, phase in enumerate(report["phases"]):
        executed = phase.get("executed_rate", round(rates[index] - phase["shed"] / phase["seconds"]))
        lines.append(
            f"{'top ' if index == top else ''}phase executed {executed}/s shed {phase['shed']} "
            f"p50/p99/max {millis(phase['latency_us'])} ms"
        )
    names = ("latency_between_faults", "marketdata_lag", "dropcopy_lag", "liquidation_lag", "send_lateness")
    lines.append("; ".join(f"{name} {millis(report.get(name + '_us'))}" for name in names))
    faults = [f"{fault['action']} {fault['target']} {fault['worst_wait_ms']}ms" for fault in report["faults"]]
    lines.append(
        f"{', '.join(faults)}; elections {report['elections']}; {report.get('cpu_us_per_request')} us/request; "
        f"host withheld {report.get('host_steal_s')} s"
    )
    lines.append("p99 by second " + " ".join(f"{second['p99_us'] / 1e3:.0f}" for second in report["seconds"])[:330])
    return lines


def methods(stacks: Path, seconds: float, interval: float) -> str:
    """For each kind of thread, the processors used in each method: by itself, and with what it calls."""
    own: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    total: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for file in stacks.glob("*.collapsed"):
        for line in file.read_text().splitlines():
            stack, _, count = line.rpartition(" ")
            thread, *frames = stack.split(";")
            name = f"{kind(file.stem)}:{kind(thread.strip('[]').split(' tid=')[0]).split('/')[-1]}"
            own[name][frames[-1] if frames else "?"] += int(count)
            total[name].update(dict.fromkeys(frames, int(count)))
    lines = []
    for name in sorted(own, key=lambda name: -own[name].total()):
        if own[name].total() * interval / seconds >= 0.1:
            lines.append(f"\n== {name}: {own[name].total() * interval / seconds:.2f} processors")
            for title, counts, most in (("self", own[name], 30), ("total", total[name], 70)):
                lines += [f"{title} {n * interval / seconds:.3f} {method}" for method, n in counts.most_common(most)]
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to ./meridian bench.")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--out", type=Path, default=Path(".meridian/profile"))
    parser.add_argument("--length", type=float, default=1, help="multiplies the times")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rates, sessions, accounts and orders")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--no-check", action="store_true", help="stop when the checker starts; the log has the unchecked figures")
    parser.add_argument("--profiler", type=Path, help="libasyncProfiler.so")
    parser.add_argument("--garbage", action="store_true", help="have the profiler count allocations instead")
    parser.add_argument("--favour", action="append", help="threads that take turns at a higher priority; needs root")
    options, others = parser.parse_known_args()
    out = options.out.resolve()
    for old in ("stacks", "pauses", "logs"):
        shutil.rmtree(out / old, ignore_errors=True)
        (out / old).mkdir(parents=True)
    (out / "report.json").unlink(missing_ok=True)
    text = shrink(options.workload.read_text(), options.length, options.scale, not options.no_faults)
    (out / "workload.toml").write_text(text)
    phases = tomllib.loads(text)["phase"]
    top = max(range(len(phases)), key=lambda i: (phases[i]["measured"], phases[i]["rate"]))
    first = sum(phase["seconds"] for phase in phases[:top]) + 0.5
    last = first + phases[top]["seconds"]

    flags = f"-Xlog:async -Xlog:safepoint=info,gc=info,deoptimization=debug:file={out}/pauses/%p.log:timemillis"
    if options.profiler:
        flags += f" -XX:+StartAttachListener -agentpath:{options.profiler}"
    start = f"start,threads,{'event=alloc,interval=256k,total' if options.garbage else 'event=cpu,interval=5ms'}"
    subprocess.run(["./meridian", "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds, without those flags.
    Path(".meridian").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=".meridian") as data, (out / "log").open("w") as log:
        command = ["./meridian", "bench", out / "workload.toml", "--report", out / "report.json", "--data", data]
        started = time.time()
        bench = subprocess.Popen(
            [*command, "--keep", *others], stdout=log, stderr=log, env={**os.environ, "JAVA_TOOL_OPTIONS": flags}
        )
        while bench.poll() is None and "trading for" not in (out / "log").read_text():
            time.sleep(0.05)
        began = time.time()
        if bench.poll() is not None:
            print((out / "log").read_text()[-SUMMARY_CHARACTERS:])
            return 1
        time.sleep(max(0, first - 2))
        nodes = java_processes(bench.pid)
        cluster = next(Path(data).glob("*/cluster.toml"))
        ports = {node["name"]: node["port"] for node in tomllib.loads(cluster.read_text())["node"]}
        time.sleep(max(0, began + first - time.time()))
        for pid in nodes if options.profiler else ():
            tell_profiler(pid, options.profiler, start)
        if options.profiler:
            threading.Thread(target=follow, args=(cluster, began + 0.5, began + last, out)).start()
        if options.favour:
            threading.Thread(target=favour, args=(options.favour, bench.pid, cluster, began + last, out)).start()
        samples = [sample(bench.pid, ports)]
        while len(samples) < 2 or time.time() < began + last - 0.5:
            time.sleep(1 - (time.time() - began - first) % 1)
            samples.append(sample(bench.pid, ports))
        for pid, node in nodes.items() if options.profiler else ():
            tell_profiler(pid, options.profiler, f"stop,collapsed,simple,threads,file={out}/stacks/{node}.collapsed")

        used = usage(samples)
        rows = [
            f"{ran:5.2f} {waited:5.2f} {kernel:5.2f} {turns:6.0f} {peak:5.2f}  {thread.node} {thread.name}"
            for thread, (ran, waited, kernel, turns, peak) in used.items()
            if ran >= 0.01
        ]
        (out / "threads").write_text("  ran  wait kernel turns  peak\n" + "\n".join(rows) + "\n")
        (out / "seconds").write_text("\n".join(by_second(samples)) + "\n")
        (out / "methods").write_text(methods(out / "stacks", last - first, 0.005))
        pauses = stalls(out / "pauses", nodes, began + 0.5, began + last)
        (out / "stalls").write_text("\n".join(pauses) + "\n")
        traps = recompilations(out / "pauses", nodes, began + 0.5, began + last)
        (out / "traps").write_text("\n".join(traps) + "\n")
        tail = [
            f"top phase: {machine(samples)}; waiting for a processor {sum(s[1] for s in used.values()):.1f}",
            f"venue {sum(s[0] for thread, s in used.items() if kind(thread.node) not in ('load', 'bench')):.1f} processors",
            f"compilers: {compilers(samples)}; in the first 3 s: {compilers(samples[:4])}",
            f"{len(traps)} traps; {len(pauses)} pauses over {STALL_MS} ms: {', '.join(pauses[:4])}",
            "processors(busiest) " + ", ".join(by_kind(used)),
        ]
        (out / "summary").write_text("\n".join(tail) + "\n")
        for logs in Path(data).glob("*/logs"):
            shutil.copytree(logs, out / "logs", dirs_exist_ok=True)
        if options.no_check:
            while bench.poll() is None and "checking" not in (out / "log").read_text():
                time.sleep(0.1)
            bench.send_signal(signal.SIGTERM)
        elif options.profiler:
            while bench.poll() is None and "checking" not in (out / "log").read_text():
                time.sleep(0.1)
            tell_profiler(bench.pid, options.profiler, f"{start},collapsed,simple,file={out}/checking.collapsed")
        bench.wait()
        for logs in Path(data).glob("*/logs"):
            shutil.copytree(logs, out / "logs", dirs_exist_ok=True)
    printed = (out / "log").read_text()
    lines = re.findall(r"not yet checked.*", printed) if options.no_check else [printed.splitlines()[-1][:300]]
    if (out / "report.json").exists():
        lines += outcome(json.loads((out / "report.json").read_text()), [phase["rate"] for phase in phases], top)
    lines.append(f"took {time.time() - started:.0f} s, {began - started:.0f} before the phases")
    (out / "summary").write_text("\n".join(lines + tail) + "\n")
    print("\n".join(lines + tail)[:SUMMARY_CHARACTERS])
    return 0 if (out / "report.json").exists() or options.no_check else 1


if __name__ == "__main__":
    raise SystemExit(main())
