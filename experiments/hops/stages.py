"""stages.py FILE...: where the wait went, from what each machine has packed. Times are in microseconds."""
import lzma
import sys
from collections import defaultdict

import numpy as np

NEVER = 1 << 60
threads: dict[int, list[tuple[str, np.ndarray]]] = defaultdict(list)
witness_relays = set()
for file in sys.argv[1:]:
    echo, *lines = lzma.open(file, "rt").read().splitlines()
    names = sorted({line.split(".")[0] for line in lines})
    if echo != "0 0 0" and names:
        print("echo of", *names, "(least, p50, p99):", echo)
    if any(name.startswith("matching") for name in names):
        witness_relays.update(names)
    for line in lines:
        thread, kind, *numbers = line.split()
        threads[int(kind)].append((thread, np.array(numbers, dtype=np.int64).reshape(3, -1).cumsum(axis=1).T))


def by_node(kind: int) -> dict[str, np.ndarray]:
    logs = defaultdict(list)
    for thread, log in threads[kind]:
        logs[thread.split(".")[0]].append(log)
    joined = {node: np.concatenate(own) for node, own in sorted(logs.items())}
    return {node: log[np.argsort(log[:, 0])] for node, log in joined.items()}


def reached(kind: int, numbers: np.ndarray) -> dict[str, np.ndarray]:
    return {node: np.append(log[:, 0], NEVER)[np.searchsorted(np.maximum.accumulate(log[:, 1]), numbers)] for node, log in by_node(kind).items()}


def of_orders(kind: int, then: int = 0) -> np.ndarray:
    """Each order's mark of that kind, and beside it the same thread's next of another."""
    parts = []
    for thread, log in threads[kind]:
        later = np.vstack([dict(threads[then]).get(thread, log), [NEVER, 0, 0]])
        parts.append(np.hstack([log, later[np.searchsorted(later[:, 0], log[:, 0])]]))
    log = np.concatenate(parts)
    log = log[np.lexsort((log[:, 0], log[:, 1]))]
    found = log[np.minimum(np.searchsorted(log[:, 1], client[:, 1]), len(log) - 1)]
    found[found[:, 1] != client[:, 1], 0] = NEVER
    return found


def nth(times: dict[str, np.ndarray], n: int) -> np.ndarray:
    return np.sort(list(times.values()), axis=0)[min(n, len(times)) - 1]


client = np.concatenate([log for _, log in threads[10]])
taken, answer = of_orders(19, 12), of_orders(2, 3)
got, writing, synced, committed, numbered = (reached(kind, taken[:, 4]) for kind in (14, 15, 16, 17, 18))
relayed, decided, attested, certified, sent = (reached(kind, answer[:, 2]) for kind in (7, 8, 20, 9, 21))
decided = {node: times for node, times in decided.items() if node in attested}
PATH = {
    "due": client[:, 0] - client[:, 2],
    "client sends": of_orders(22)[:, 0],
    "> desk reads": of_orders(1)[:, 0],
    "desk sends": of_orders(4)[:, 0],
    "> leader reads": taken[:, 0],
    "entry": taken[:, 3],
    "> 1st follower has": nth(got, 1),
    "2nd disk": nth(synced, 2),
    "2nd commit": nth(committed, 2),
    "2nd numbered": nth(numbered, 2),
    "> 2nd relay": nth({node: times for node, times in relayed.items() if node in witness_relays}, 2 if len(sys.argv) > 2 else 1),
    "2nd core": nth(decided, 2),
    "2nd attests": nth(attested, 2),
    "> 1st certifies": nth(certified, 1),
    "1st gateway sent all": nth(sent, 1),
    "> desk has": answer[:, 0],
    "desk wrote all": np.minimum(answer[:, 3], client[:, 0]),
    "> client has": client[:, 0],
}
times = np.stack(list(PATH.values()), axis=1)
whole = (times < NEVER).all(axis=1)
steps, total = np.diff(times[whole], axis=1), client[whole, 2]
low, middle, high, late, tail, latest = np.percentile(total, [45, 50, 55, 98, 99, 99.8])
print(f"{whole.sum()} of {len(whole)} orders: p50 {middle:.0f}, p99 {tail:.0f}. Each step, for orders near p50/p99; > is a hop")
print("; ".join(f"{name} {step[(total >= low) & (total <= high)].mean():.0f}/{step[(total >= late) & (total <= latest)].mean():.0f}"
                for name, step in zip(list(PATH)[1:], steps.T)))
designs = of_orders(22)[whole, 2]
for design in np.unique(designs[designs >= 0]):
    own = designs == design
    low, middle, high, late, tail = np.percentile(total[own], [30, 50, 70, 90, 99])
    print(f"{design}: {middle:.0f}/{late:.0f}/{tail:.0f} =", *(f"{step:.0f}" for step in steps[own & (total >= low) & (total <= high)].mean(axis=0)))


def each(name: str, ends: dict[str, np.ndarray], starts: dict[str, np.ndarray], otherwise: np.ndarray) -> None:
    waits = {node: (end - starts.get(node, otherwise))[whole & (end < NEVER)] for node, end in ends.items()}
    print(f"{name}:", *(f"{node[0]}{node.split('-')[-1]} {np.median(own):.0f}/{np.percentile(own, 99):.0f}" for node, own in waits.items() if len(own)), end="; ")


print("Each node's own p50/p99.", end=" ")
for name, ends, starts in [("got", got, {}), ("writing", writing, got), ("synced", synced, writing), ("committed", committed, synced), ("numbered", numbered, committed)]:
    each(name, ends, starts, PATH["entry"])
each("relayed", relayed, {}, PATH["2nd numbered"])
each("decided", decided, {}, PATH["> 2nd relay"])
for name, ends, starts in [("attested", attested, decided), ("certified", certified, attested), ("sent", sent, certified)]:
    each(name, ends, starts, PATH["entry"])
seconds = np.ptp(client[:, 0]) / 1e6
print("\nA second:", *(f"{name} {max(len(log) for log in by_node(kind).values()) / seconds:.0f}"
                       for name, kind in [("entries", 12), ("fsyncs", 16), ("relayed", 7), ("decided", 8), ("attested", 20), ("certified", 9), ("sent", 21)]))
