"""stages.py SECONDS: where the wait went, in the last seconds of a traced run."""
import glob, os, sys
import numpy as np

def load(path: str) -> np.ndarray:
    rows = np.memmap(path, dtype=np.int64, mode='r').reshape(-1, 5)[:os.stat(path).st_blocks * 512 // 40]
    return np.array(rows[rows[:, 0] > 0])

files = {os.path.basename(path): load(path) for path in glob.glob('/dev/shm/stages/*')}

def logs(kind: int, prefix: str = '') -> list[np.ndarray]:
    return [a[a[:, 1] == kind] for name, a in files.items() if name.startswith(prefix) and (a[:, 1] == kind).any()]

def merged(kind: int, prefix: str = '') -> np.ndarray:
    rows = np.concatenate(logs(kind, prefix))
    return rows[np.argsort(rows[:, 0])]

def after(log: np.ndarray, time: np.ndarray) -> np.ndarray:
    return log[np.minimum(np.searchsorted(log[:, 0], time), len(log) - 1), 0]

def lookup(log: np.ndarray, keys: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    log = log[np.argsort(log[:, 2], kind='stable')]
    found = log[np.minimum(np.searchsorted(log[:, 2], keys), len(log) - 1)]
    return found, found[:, 2] == keys

def stages(seconds: float, before_the_end: float) -> None:
    client = merged(10)
    end = client[-1, 0] - before_the_end * 1e9
    begin = end - seconds * 1e9
    client = client[(client[:, 0] > begin) & (client[:, 0] < end)]

    def nth(kind: int, sequence: np.ndarray, n: int, side: str = 'left', back: int = 0) -> np.ndarray:
        live = [log for log in logs(kind) if log[-1, 0] > begin]  # Not those of a warm-up.
        places = [np.searchsorted(np.maximum.accumulate(log[:, 2]), sequence, side) - back for log in live]
        return np.sort([log[np.minimum(at, len(log) - 1), 0] for log, at in zip(live, places)], axis=0)[n]

    stamp, stamped = lookup(merged(5), client[:, 4])
    parts = []
    for desk in (a for a in files.values() if (a[:, 1] == 2).any() and a[-1, 0] > begin):
        of = lambda kind: desk[desk[:, 1] == kind]
        (read, was_read), (answer, answered) = lookup(of(1), client[:, 2]), lookup(of(2), client[:, 2])
        ok = was_read & answered & stamped
        got, read, answer, sequence = client[ok], read[ok, 0], answer[ok, 0], answer[ok, 3]
        parts.append(np.stack([got[:, 0] - got[:, 3], read, after(of(4), read), stamp[ok, 0], nth(11, sequence, 1, 'right', 1),
            nth(6, sequence, 1), nth(7, sequence, 0), nth(8, sequence, 1), nth(9, sequence, 0), answer,
            np.minimum(got[:, 0], after(of(3), answer)), got[:, 0]], axis=1))
    times = np.concatenate(parts)
    steps, total = np.diff(times, axis=1) / 1e3, (times[:, -1] - times[:, 0]) / 1e3
    p = np.percentile(total, [45, 55, 98.5, 99.5])
    bands = [(total >= p[0]) & (total <= p[1]), (total >= p[2]) & (total <= p[3])]
    plan = os.environ.get('PLAN', '').split(',')
    for place, design in enumerate(plan if len(plan) > 1 else []):
        own = (times[:, 0] // 500_000_000 % len(plan) == place) & (times[:, 0] % 500_000_000 > 100_000_000)
        low, middle, high, tail = np.percentile(total[own], [45, 50, 55, 99])
        print(f'{design}: p50 {middle:.0f} p99 {tail:.0f} =', *(f'{mean:.0f}' for mean in steps[own & (total >= low) & (total <= high)].mean(axis=0)))
    names = 'read sent stamped committed numbered relayed applied certified desk written client'.split()
    print(*(f'{name} {steps[bands[0], i].mean():.0f}/{steps[bands[1], i].mean():.0f}' for i, name in enumerate(names)))

stages(float(sys.argv[1]), 1)

def raft() -> None:
    """The median time from an entry's stamp to each of its steps, at the leader and at each follower."""
    pids = {name.split('.')[-2] for name in files if name.startswith('sequencer')}
    members = [np.concatenate([a for name, a in files.items() if name.split('.')[-2] == pid]) for pid in pids]
    members = sorted((a[np.argsort(a[:, 0])] for a in members), key=lambda a: -(a[:, 1] == 12).sum())
    of = lambda member, kind: member[member[:, 1] == kind]
    entries = of(members[0], 12)
    entries = entries[len(entries) * 7 // 10:len(entries) * 9 // 10]
    before = lambda log, time: log[np.searchsorted(log[:, 0], time) - 1, 0]
    reached = lambda log: log[np.minimum(np.searchsorted(np.maximum.accumulate(log[:, 2]), entries[:, 2]), len(log) - 1), 0]
    stamps = before(of(members[0], 5), entries[:, 0])
    median = lambda times: round(np.median(times - stamps) / 1e3)
    print('period', round(np.diff(stamps).mean() / 1e3), end='')
    for member in members:
        steps = {'logged': 12, 'sent': 13, 'synced': 16, 'told': 17, 'applied': 18} if member is members[0] else {'got': 14, 'synced': 16, 'applied': 18}
        print('; writes', median(before(of(member, 15), reached(of(member, 16)))),
              *(f'{name} {median(reached(of(member, kind)))}' for name, kind in steps.items()), end='')
    print()

raft()
