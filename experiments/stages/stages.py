"""stages.py SECONDS BEFORE_THE_END: where the wait goes, for ordinary orders and for the slowest."""
import glob, os, sys
import numpy as np
files = {os.path.basename(f): np.fromfile(f, dtype=np.int64).reshape(-1) for f in glob.glob('/dev/shm/stages/*')}
files = {n: a[:len(a) // 5 * 5].reshape(-1, 5) for n, a in files.items()}
def rows(prefix, kind):
    return {n: a[a[:, 1] == kind] for n, a in files.items() if n.startswith(prefix) and (a[:, 1] == kind).any()}
def reached(log, sequence):
    return log[np.minimum(np.searchsorted(np.maximum.accumulate(log[:, 2]), sequence), len(log) - 1), 0]
def nth(logs, sequence, n):
    return np.sort([reached(log, sequence) for log in logs.values()], axis=0)[n]
def after(log, time):
    return log[np.minimum(np.searchsorted(log[:, 0], time), len(log) - 1), 0]
def lookup(log, keys):
    log = log[np.argsort(log[:, 2])]
    found = log[np.minimum(np.searchsorted(log[:, 2], keys), len(log) - 1)]
    return found, found[:, 2] == keys
client = np.concatenate(list(rows('', 10).values()))
end = client[:, 0].max() - float(sys.argv[2]) * 1e9
client = client[(client[:, 0] < end) & (client[:, 0] > end - float(sys.argv[1]) * 1e9)]
stamps = np.concatenate(list(rows('sequencer', 5).values()))
parts = []
for desk, reads in rows('gateway', 1).items():
    gateway = desk.split('.')[0] + '.replica'
    read, a = lookup(reads, client[:, 2])
    answer, b = lookup(rows(desk, 2)[desk], client[:, 2])
    stamp, c = lookup(stamps, client[:, 4])
    ok = a & b & c
    got, read, answer, stamp = client[ok], read[ok, 0], answer[ok], stamp[ok, 0]
    sequence = answer[:, 3]
    witnessed = nth(rows('matching', 8), sequence, 1)
    begun = np.sort([log[np.searchsorted(np.maximum.accumulate(log[:, 2]), sequence, 'right') - 1, 0] for log in rows('sequencer', 11).values()], axis=0)[1]
    parts.append(np.stack([got[:, 0] - got[:, 3], read, after(rows(desk, 4)[desk], read), stamp, begun,
        nth(rows('sequencer', 6), sequence, 1), nth(rows('relay', 7), sequence, 0), witnessed,
        np.maximum(witnessed, nth(rows(gateway, 8), sequence, 0)), nth(rows(gateway, 9), sequence, 0),
        answer[:, 0], np.minimum(got[:, 0], after(rows(desk, 3)[desk], answer[:, 0])), got[:, 0]], axis=1))
times = np.concatenate(parts)
steps, total = np.diff(times, axis=1) / 1e6, (times[:, -1] - times[:, 0]) / 1e6
p = np.percentile(total, [45, 55, 98.5, 99.5, 99.8])
bands = [(total >= p[0]) & (total <= p[1]), (total >= p[2]) & (total <= p[3]), total >= p[4]]
print(f'{len(total):<32} at p50  at p99 at p99.9  own p99')
for i, name in enumerate(['due -> read by the desk', 'sent to the leader', 'stamped', 'committed at two', 'numbered at two', 'in a relay',
        'applied by two witnesses', 'applied by the gateway', 'certified', 'at the desk', 'written', 'read by the client']):
    print(f'{name:30}', *(f'{steps[band, i].mean():7.2f}' for band in bands), f'{np.percentile(steps[:, i], 99):8.2f}')
print(f'{"all":30}', *(f'{total[band].mean():7.2f}' for band in bands))
for name, kind in (('market data', 12), ('drop copy', 13)):
    lags = np.concatenate(list(rows('', kind).values()))
    lags = lags[(lags[:, 0] < end) & (lags[:, 0] > end - float(sys.argv[1]) * 1e9), 2] / 1e6
    print(f'{name:30}', *(f'{lag:7.2f}' for lag in np.percentile(lags, [50, 99, 99.9])))
