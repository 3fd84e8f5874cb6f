"""Reads the trace that stalls.patch writes. Times are seconds from the start of the first phase."""
import collections
import re
import sys

from_s, to_s, least_ms = map(float, sys.argv[1:4])
lines = [line.split() for line in open("/dev/shm/trace")]
start_nanos = next(int(line[0]) for line in lines if line[3] == "start")
stalls = sorted(((int(nanos) - start_nanos) / 1e9, int(micros) / 1e3, thread, what)
                for nanos, micros, thread, what, _ in lines if what != "start")
stalls = [stall for stall in stalls if from_s <= stall[0] < to_s]

by_kind = collections.defaultdict(list)
for _, millis, thread, what in stalls:
    by_kind[re.sub(r"-\d+", "", thread) + " " + what].append(millis)
for kind, waits in sorted(by_kind.items(), key=lambda entry: -sum(entry[1])):
    print(f"{kind:32} {len(waits):5} times, {sum(waits):7.0f} ms in all, at most {max(waits):.0f}")
for second, millis, thread, what in stalls:
    if millis >= least_ms:
        print(f"{second:8.3f} {millis:4.0f} ms {thread} {what}")
