"""turns.py LABEL [BENCH OPTION...]: one checked run of a cut-down spot.toml, in which the designs of PLAN take turns of 0.8 s.

PHASES is "rate:seconds,...", of which the first warms up. For each later phase and design it prints the wait, the lag of market data
since the leader's stamp, and the processors that the nodes took without their compilers. Run it from the root of a patched checkout.
"""
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

TURN, SETTLE = 0.8, 0.12
STAGES = Path("/dev/shm/stages")
label, *options = sys.argv[1:]
phases = [tuple(map(int, phase.split(":"))) for phase in os.environ["PHASES"].split(",")]
plan = os.environ.get("PLAN", "TODAY").split(",")
sessions = int(os.environ.get("SESSIONS", "2000"))
faults = [fault.split(":") for fault in os.environ.get("FAULTS", "").split(",") if fault]
kinds: dict[str, str] = {}


def cut_down() -> str:
    head, phase = Path(os.environ.get("WORKLOAD", "workloads/spot.toml")).read_text().split("[[phase]]")[:2]
    for key, value in dict(sessions=sessions, accounts=sessions // 3).items():
        head = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", head)
    for index, (rate, seconds) in enumerate(phases):
        text = phase
        for key, value in dict(rate=rate, seconds=seconds, measured=str(index > 0).lower()).items():
            text = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", text)
        head += "[[phase]]" + text
    for at, action, target in faults:
        head += f'[[fault]]\nat_s = {at}\naction = "{action}"\ntarget = "{target}"\nfor_s = 2\n'
    return head


def processor_time() -> Counter:
    total = Counter()
    for process in filter(str.isdigit, os.listdir("/proc")):
        try:
            words = Path(f"/proc/{process}/cmdline").read_text().split("\0")
            for thread in os.listdir(f"/proc/{process}/task") if "node" in words else []:
                if kinds.get(thread, "java") == "java":
                    kinds[thread] = Path(f"/proc/{process}/task/{thread}/comm").read_text().strip()
                if "Compiler" not in kinds[thread]:
                    total[thread] = int(Path(f"/proc/{process}/task/{thread}/schedstat").read_text().split()[0])
        except OSError:
            pass
    return total


work = Path(tempfile.mkdtemp())
(work / "load.toml").write_text(cut_down())
shutil.rmtree(STAGES, ignore_errors=True)
STAGES.mkdir()
with open(work / "log", "w") as log:
    bench = subprocess.Popen(["./meridian", "bench", work / "load.toml", "--data", work / "data", *options], stdout=log, stderr=log)
samples = []
while bench.poll() is None:
    time.sleep(TURN - time.time() % TURN)
    samples.append((time.time(), processor_time()))
text = (work / "log").read_text()
print("#", label, *re.findall(r"(?m)^(?:PASSED|FAILED)", text), *re.findall(r"withheld [0-9.]+ s", text))
if "PASSED" not in text:
    print(text[-250:])
threads = [np.fromfile(file, np.int64, file.stat().st_blocks * 64).reshape(-1, 4) for file in sorted(STAGES.iterdir())]
rows = np.concatenate(threads)
shutil.rmtree(work)
shutil.rmtree(STAGES)
to_wall = time.time() - time.monotonic()
orders, feed = rows[rows[:, 1] == 10], rows[rows[:, 1] == 11]
# From the end, since the load rehearses first.
start = (orders[:, 0] - orders[:, 3]).max() / 1e9 + to_wall - sum(seconds for _, seconds in phases)
for at, action, target in faults:
    near = (start - to_wall + float(at)) * 1e9
    hit = orders[(orders[:, 0] > near - 0.5e9) & (orders[:, 0] < near + 2.5e9)]
    slow = hit[hit[:, 3] > 0.3 * hit[:, 3].max()]
    zero = (slow[:, 0] - slow[:, 3]).min()
    print(action, target, "worst by 100 ms", *(hit[(hit[:, 0] - zero) // 10**8 == step, 3].max(initial=0) // 10**6 for step in range(10)))

    def during(of: np.ndarray, kind: int) -> np.ndarray:
        return of[(of[:, 1] == kind) & (of[:, 0] > zero - 1e8) & (of[:, 0] < zero + 1e9)]

    if target == "gateway":
        for kind, name in enumerate("lost dial desk check verdict sequenced open ready".split(), 30):
            print(name, *np.percentile(np.append(during(rows, kind)[:, 0] - zero, 0) // 10**6, [2, 50, 99]).astype(int), end="; ")
        print(len(during(rows, 37)))
    for desk in threads:
        states, ends = during(desk, 40), during(desk, 41)
        if len(waited := states[states[:, 3] >> 32 > 0]) and (desks := globals().get("desks", 0) + 1) % 2:
            first = waited[0]
            print(f" full {(first[0] - zero) // 10**6}-{(waited[-1, 0] - zero) // 10**6} size {first[2] & 0xffffffff} silence {first[3] & 0xffffffff}",
                  *(f"{(end[0] - zero) // 10**6}:{end[2]}:{end[3]}" for end in ends[:2]), end=";")
    print()
for index, (rate, seconds) in enumerate(phases):
    begin, end = start + 0.5, start + seconds
    start = end
    for turn, design in enumerate(plan if index else []):
        if faults:
            continue

        def waits(of: np.ndarray) -> np.ndarray:
            times = (of[:, 0] - of[:, 3]) / 1e9 + to_wall
            mine = (times > begin) & (times < end) & (times // TURN % len(plan) == turn) & (times % TURN > SETTLE) & (times % TURN < TURN - 0.02)
            return np.append(of[mine, 3] / 1e3, 0)

        spent, span = 0.0, 1e-9
        for (then, before), (now, after) in zip(samples, samples[1:]):
            if then > begin and now < end and (then + TURN / 2) // TURN % len(plan) == turn:
                span += now - then
                spent += sum(after[key] - before[key] for key in before.keys() & after.keys()) / 1e9
        p50, p90, p99 = np.percentile(waits(orders), [50, 90, 99])
        print(f"{rate} {design} {p50:.0f} {p90:.0f} {p99:.0f} feed {np.median(waits(feed)):.0f} cpu {spent / span:.2f}")
