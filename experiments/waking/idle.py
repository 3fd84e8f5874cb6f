"""idle.py SECONDS: the processor time and wake-ups of every JVM in sight, by the name of the thread."""
import re
import sys
import time
from collections import Counter
from pathlib import Path


def sample() -> dict[Path, tuple[str, int, int]]:
    threads = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        try:
            if (task.parent.parent / "comm").read_text() == "java\n":
                nanos, _, runs = (task / "schedstat").read_text().split()
                threads[task] = re.sub(r"[-#]?\d+", "", (task / "comm").read_text().strip()), int(nanos), int(runs)
        except OSError:
            pass  # The thread has ended.
    return threads


seconds = float(sys.argv[1])
before = sample()
time.sleep(seconds)
used: Counter[str] = Counter()
woken: Counter[str] = Counter()
for task, (name, nanos, runs) in sample().items():
    used[name] += nanos - before.get(task, (name, 0, 0))[1]
    woken[name] += runs - before.get(task, (name, 0, 0))[2]
print(f"{used.total() / seconds / 1e9:.3f} processors, {woken.total() / seconds:.0f} wake-ups a second:",
      ", ".join(f"{name} {nanos / seconds / 1e9:.3f}/{woken[name] / seconds:.0f}" for name, nanos in used.most_common(16)))
