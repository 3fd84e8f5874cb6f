"""table.py DIRECTORY... --at UNIX_TIME --seconds N: where the time went in that span, from what each machine has packed. Needs NumPy."""
import argparse
import json
import lzma
import re
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

NEVER = 1 << 60
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directories", nargs="+", type=Path)
parser.add_argument("--at", type=float, required=True)
parser.add_argument("--seconds", type=float, required=True)
options = parser.parse_args()
BEGIN, END = options.at, options.at + options.seconds


def kind_of(name: str) -> str:
    return re.sub(r"[-#]?\d+", "", name)


class Machine:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.about = json.loads(self.text("machine"))
        self.samples = [each for each in map(json.loads, self.text("samples").splitlines()) if BEGIN - 0.5 <= each["at"] <= END + 0.5]
        self.probes = list(map(json.loads, self.text("probes").splitlines()))
        names = {name.split()[0] for name in self.samples[0]["threads"]} - {"other"}
        self.name = min(names, key=lambda name: (name.startswith("relay"), name), default="idle")
        self.kind = kind_of(self.name)
        self.seconds = self.samples[-1]["at"] - self.samples[0]["at"]

    def text(self, name: str) -> str:
        return lzma.open(self.directory / f"{name}.xz", "rt").read()

    def rate(self, read: Any) -> np.ndarray:
        return (np.array(read(self.samples[-1]), dtype=float) - read(self.samples[0])) / self.seconds

    def to_common_clock(self, micros: np.ndarray, clock: str) -> np.ndarray:
        """By the quickest echoes of each five seconds, so a single hop can be wrong by a few tenths of a millisecond."""
        sent, told, back = np.array([probe[2:] for probe in self.probes if probe[1] == clock]).T // 1000
        best = np.concatenate([part[np.argsort((back - sent)[part])[:4]] for part in np.array_split(np.arange(len(sent)), 1 + len(sent) // 125)])
        offsets = told[best] - (sent[best] + back[best]) // 2
        line = np.polyfit(sent[best] - sent[0], offsets - offsets[0], 1)
        return micros + offsets[0] + np.polyval(line, micros - sent[0]).astype(np.int64)


machines = sorted((Machine(each) for each in options.directories if (each / "machine.xz").exists()), key=lambda machine: machine.name)
asked = [probe[1] for machine in machines for probe in machine.probes]
CLOCK = max(set(asked), key=asked.count)


def print_machines() -> None:
    print("Machines: processors; busy, of which other than ours, withheld (mean/most); MB and thousands of packets in and out; disk MB, ms a write; echo least/p50/p99")
    for kind in sorted({machine.kind for machine in machines}):
        own = [machine for machine in machines if machine.kind == kind]
        cpu = np.array([machine.rate(lambda sample: sample["cpu"]) / 100 for machine in own])
        ours = np.mean([sum(used[0] for name, used in thread_use(machine).items() if not name.startswith("other")) for machine in own])
        busy = cpu[:, [0, 1, 2, 5, 6]].sum(axis=1).mean()
        links = np.array([machine.rate(lambda sample: max((link for name, link in sample["links"].items() if name != "lo"), default=[0] * 4, key=lambda link: link[1])) for machine in own]).max(axis=0)
        disks = np.array([machine.rate(lambda sample: max(sample["disks"].values(), default=[0] * 3)) for machine in own]).max(axis=0)
        trips = [(probe[4] - probe[2]) / 1e6 for machine in own for probe in machine.probes if probe[1] != CLOCK and BEGIN < probe[0] < END]
        print(f"{len(own):2} {kind:12} {own[0].about['processors']} of family {'/'.join(sorted({machine.about['family'] for machine in own}))}; {busy:.2f}, {busy - ours:.2f}, {cpu[:, 7].mean():.2f}/{cpu[:, 7].max():.2f};"
              f" {links[0] / 1e6:.0f} {links[1] / 1e3:.0f}k in, {links[2] / 1e6:.0f} {links[3] / 1e3:.0f}k out; {disks[1] / 2e3:.0f}, {disks[2] / max(1, disks[0]):.2f};"
              f" {'/'.join(f'{trip:.1f}' for trip in np.percentile(trips, [0, 50, 99]))}")


def thread_use(machine: Machine) -> dict[str, list[float]]:
    """Shares of a processor: running, waiting for one, in the kernel, and running or waiting in the fullest second. Then turns a second."""
    use = {}
    for name in machine.samples[-1]["threads"]:
        seen = np.array([[sample["at"], *sample["threads"][name]] for sample in machine.samples if name in sample["threads"]])
        if len(seen) > 1:
            steps = np.diff(seen, axis=0)
            ran, waited, kernel, turns = steps[:, 1:].sum(axis=0) / machine.seconds
            use[name] = [ran / 1e6, waited / 1e6, kernel / 1e6, ((steps[:, 1] + steps[:, 2]) / steps[:, 0]).max() / 1e6, turns]
    return use


def print_threads() -> None:
    print("\nThreads: number; processors in all; each: running mean/most, waiting, kernel, fullest second, turns a second")
    groups = defaultdict(list)
    for machine in machines:
        for name, used in thread_use(machine).items():
            node, _, thread = name.split(" ", 2)
            if used[0] > 0.005:
                groups[f"{machine.kind}: {'' if kind_of(node) == machine.kind else kind_of(node) + ' '}{kind_of(thread).split('/')[-1]}"].append(used)
    for name, own in sorted(groups.items()):
        use = np.array(own)
        if use[:, 0].max() > 0.06:
            print(f"{name:40} {len(use):3} {use[:, 0].sum():5.2f}; {use[:, 0].mean():.2f}/{use[:, 0].max():.2f} {use[:, 1].mean():.2f} {use[:, 2].mean():.2f} {use[:, 3].max():.2f} {use[:, 4].mean():.0f}")


def print_seconds() -> None:
    print("\nEach second: thousands of records; each replica's thousands behind its relay, and its core's share in percent; processors withheld from the venue")
    replicas = [machine for machine in machines if machine.kind in ("matching", "risk", "marketdata", "snapshotter")]
    print("       " + "".join(f"{machine.name[:4] + machine.name[-1]:>10}" for machine in replicas))
    rows: dict[int, dict[str, Any]] = defaultdict(dict)
    for machine in machines:
        for before, sample in zip(machine.samples, machine.samples[1:]):
            rows[round(sample["at"] - BEGIN)][machine.name] = (before, sample)
    for second, row in sorted(rows.items()):
        records = max((new["status"][name].get("sequence", 0) - old["status"][name].get("sequence", NEVER) for name, (old, new) in row.items() if name.startswith("sequencer")), default=0)
        cells = ""
        for machine in replicas:
            old, new = row.get(machine.name, (None, None))
            own = new["status"][machine.name] if new else {}
            core = [used[0] - old["threads"].get(name, used)[0] for name, used in new["threads"].items() if "/c" in name and "/cl" not in name] if own else []
            cells += f"{(own.get('head', 0) - own.get('sequence', 0)) / 1e3:6.0f}/{max(core, default=0) / 1e4:3.0f}"
        withheld = {name: (new["cpu"][7] - old["cpu"][7]) / 100 for name, (old, new) in row.items() if not name.startswith("load")}
        print(f"{second:2} {records / 1e3:4.0f}{cells}  {sum(withheld.values()):.1f}", *(f"{name} {withheld[name]:.1f}" for name in sorted(withheld, key=withheld.__getitem__)[-3:]))


def print_pauses() -> None:
    pauses = [(int(nanos) / 1e6, machine.name, why, int(at) / 1e3 - BEGIN) for machine in machines for file in machine.directory.glob("pauses-*")
              for at, why, nanos in re.findall(r'\[(\d+)ms\] Safepoint "(\w+)".*Total: (\d+) ns', machine.text(file.stem))]
    long = sorted((pause for pause in pauses if pause[0] > 8 and 0 < pause[3] < options.seconds), reverse=True)
    print(f"\n{len(long)} pauses over 8 ms:", ", ".join(f"{name} {why} {millis:.0f} at {at:.1f}" for millis, name, why, at in long[:20]))


threads: dict[int, list[tuple[str, np.ndarray]]] = defaultdict(list)
relay_of = {}
for machine in machines:
    for line in machine.text("marks").splitlines():
        thread, kind, *numbers = line.split()
        log = np.array(numbers, dtype=np.int64).reshape(3, -1).cumsum(axis=1).T
        first = machine.samples[0]
        unix = first["at"] + (log[:, 0] - first["monotonic"] // 1000) / 1e6
        log = log[(unix > BEGIN - (0 if kind == "10" else 3)) & (unix < END + (0 if kind == "10" else 1))]
        log[:, 0] = machine.to_common_clock(log[:, 0], CLOCK)
        if len(log):
            threads[int(kind)].append((thread, log))
        if thread.startswith("relay"):
            relay_of[machine.name] = thread.split(".")[0]


def by_node(kind: int) -> dict[str, np.ndarray]:
    logs = defaultdict(list)
    for thread, log in threads[kind]:
        logs[thread.split(".")[0]].append(log)
    joined = {node: np.concatenate(own) for node, own in sorted(logs.items())}
    return {node: log[np.argsort(log[:, 0])] for node, log in joined.items()}


def first_at(log: np.ndarray, numbers: np.ndarray) -> np.ndarray:
    return np.append(log[:, 0], NEVER)[np.searchsorted(np.maximum.accumulate(log[:, 1]), numbers)]


def reached(kind: int, numbers: np.ndarray) -> dict[str, np.ndarray]:
    return {node: first_at(log, numbers) for node, log in by_node(kind).items()}


def of_orders(client: np.ndarray, kind: int, then: int = 0) -> np.ndarray:
    """Each order's mark of that kind, the same thread's next of another, and when that thread had a first copy of its record."""
    parts = []
    for thread, log in threads[kind]:
        later = np.vstack([dict(threads[then]).get(thread, log), [NEVER, 0, 0]])
        copied = first_at(dict(threads[23]).get(thread, log), log[:, 2])
        parts.append(np.hstack([log, later[np.searchsorted(later[:, 0], log[:, 0])], copied[:, None]]))
    log = np.concatenate(parts)
    log = log[np.lexsort((log[:, 0], log[:, 1]))]
    found = log[np.minimum(np.searchsorted(log[:, 1], client[:, 1]), len(log) - 1)]
    found[found[:, 1] != client[:, 1], 0] = NEVER
    return found


def nth(times: dict[str, np.ndarray], n: int) -> np.ndarray:
    return np.sort(list(times.values()), axis=0)[min(n, len(times)) - 1]


def print_path() -> None:
    client = np.concatenate([log for _, log in threads[10]])
    taken, answer = of_orders(client, 19, 12), of_orders(client, 2, 3)
    got, writing, forced, synced, committed, numbered = (reached(kind, taken[:, 4]) for kind in (14, 15, 13, 16, 17, 18))
    relayed, decided, published, sent = (reached(kind, answer[:, 2]) for kind in (7, 8, 20, 21))
    relayed = {node: relayed[relay] for node, relay in relay_of.items() if relay in relayed}
    witnesses = [{node: times[node] for node in sent} for times in (relayed, decided, published)]
    path = {
        "due": client[:, 0] - client[:, 2],
        "the load sends": of_orders(client, 22)[:, 0],
        "> the desk reads": of_orders(client, 24)[:, 0],
        "admitted": of_orders(client, 1)[:, 0],
        "the desk sends": of_orders(client, 4)[:, 0],
        "> the leader reads": taken[:, 0],
        "in an entry": taken[:, 3],
        "> at a follower": nth(got, 1),
        "on two disks": nth(synced, 2),
        "two know it": nth(committed, 2),
        "two have numbered": nth(numbered, 2),
        "> at two relays": nth(witnesses[0], 2),
        "two have decided": nth(witnesses[1], 2),
        "two have hashed": nth(witnesses[2], 2),
        "two have sent": nth(sent, 2),
        "> a copy at the desk": answer[:, 6],
        "proved": answer[:, 0],
        "the desk has written": np.minimum(answer[:, 3], client[:, 0]),
        "> the client reads": client[:, 0],
    }
    times = np.stack(list(path.values()), axis=1)
    whole = (times < NEVER).all(axis=1)
    steps, total = np.diff(times[whole], axis=1) / 1e3, client[whole, 2] / 1e3
    low, middle, high, tail = np.percentile(total, [45, 50, 55, 99])
    print(f"\n{whole.sum()} of {len(whole)} orders: p50 {middle:.1f}, p90 {np.percentile(total, 90):.1f}, p99 {tail:.1f} ms. A step with > crosses the network")
    print("Step: mean for orders near p50, and for the slowest 1%; the share of those in which it was the longest; its own p50/p90/p99")
    longest = steps[total >= tail].argmax(axis=1)
    for place, (name, step) in enumerate(zip(list(path)[1:], steps.T)):
        print(f"{name:22} {step[(total >= low) & (total <= high)].mean():6.2f} {step[total >= tail].mean():7.2f} {(longest == place).mean():4.0%}  ",
              "/".join(f"{each:.2f}" for each in np.percentile(step, [50, 90, 99])))
    seconds = (client[whole, 0] - client[:, 0].min()) // 1_000_000
    print("The slowest 1% by second:", *np.bincount(seconds[total >= tail]))
    print("p99 by second:", *(f"{np.percentile(total[seconds == second], 99):.0f}" for second in np.unique(seconds)))
    print("Each node's own p50/p99")
    for name, ends, starts, otherwise in [
        ("got", got, {}, "in an entry"), ("writing", writing, got, "in an entry"), ("fsync", forced, writing, "due"), ("mark", synced, forced, "due"),
        ("committed", committed, synced, "due"), ("numbered", numbered, committed, "due"), ("relayed", relayed, {}, "two have numbered"),
        ("decided", decided, relayed, "due"), ("hashed", published, decided, "due"), ("sent", sent, published, "due"),
    ]:
        waits = {node: (end - starts.get(node, path[otherwise]))[whole & (end < NEVER)] / 1e3 for node, end in ends.items()}
        print(f"{name:10}", *(f"{node} {np.median(own):.2f}/{np.percentile(own, 99):.1f}," for node, own in waits.items() if len(own)))
    print("A second:", *(f"{name} {max(len(log) for log in by_node(kind).values()) / (options.seconds + 4):.0f}"
                         for name, kind in [("entries", 12), ("fsyncs", 16), ("relayed", 7), ("decided", 8), ("sent", 21)]))


print_machines()
print_threads()
print_seconds()
print_pauses()
if threads[10]:
    print_path()
