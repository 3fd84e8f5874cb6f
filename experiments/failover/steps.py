#!/usr/bin/env python3
"""Reads the logs of a marked run, and prints how many milliseconds after each fault each step first came."""

import fileinput
import itertools

# The worst wait that ended in each of these is printed too, with the leader's long silences in the 10 s before the fault.
SPANS_MS = (0, 100, 200, 300, 400, 600, 1000, 3000, 4000, 8000)

steps = sorted((int(line.split()[1]), line.split()[2]) for line in fileinput.input() if line.startswith("STEP "))
waits = [(time, int(step[5:])) for time, step in steps if step.startswith("WAIT:")]
silences = [(time, step[5:]) for time, step in steps if step.startswith("WARY:")]
steps = [(time, step) for time, step in steps if not step.startswith(("WAIT:", "WARY:"))]
for began, fault in steps:
    if fault.startswith("FAULT:"):
        first: dict[str, int] = {}
        for time, step in steps:
            if 0 <= time - began < (9000 if fault == "FAULT:start" else 2000) and step != fault and (step != "output" or "applied" in first):
                first.setdefault("synced2" if step == "synced" and step in first else step, time - began)
        print(fault[6:].lower(), *(f"{step} {time}" for step, time in first.items()))
        if fault != "FAULT:start":
            worst = [max((wait for time, wait in waits if start <= time - began < end), default=0) for start, end in itertools.pairwise(SPANS_MS)]
            print("  waits", *worst, "silences", *(silence for time, silence in silences if 0 < began - time < 10_000))
