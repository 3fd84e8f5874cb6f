#!/usr/bin/env python3
"""Reads the logs of a marked run, and prints how many milliseconds after each fault each step first came."""

import fileinput

steps = sorted((int(line.split()[1]), line.split()[2]) for line in fileinput.input() if line.startswith("STEP "))
for began, fault in steps:
    if fault.startswith("FAULT:"):
        first: dict[str, int] = {}
        for time, step in steps:
            if 0 <= time - began < (9000 if fault == "FAULT:start" else 2000) and step != fault and (step != "output" or "applied" in first):
                first.setdefault("synced2" if step == "synced" and step in first else step, time - began)
        print(fault[6:].lower(), *(f"{step} {time}" for step, time in first.items()))
