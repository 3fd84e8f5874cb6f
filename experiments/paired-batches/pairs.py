#!/usr/bin/env python3
"""pairs.py TAPE SECONDS BITS [JVM OPTION...]: the change in time, in percent, for each trial's bit, as in 1,2,5. It needs numpy.

It compiles the checkout's core, and plays the tape in two pairs of JVMs. The two of a pair have opposite bits for the same 256 records, so that
what those records cost cancels out. The ratio's drift over the neighbouring batches is taken off, and the rest is regressed on the bits.
"""
import os, subprocess, sys, tempfile
from pathlib import Path

import numpy as np

BIN = Path(os.environ.get("JDK", "/usr/lib/jvm/temurin-25-jdk-amd64"), "bin")
tape, seconds, bits, *options = sys.argv[1:]
bits = [int(bit) for bit in bits.split(",")]
with tempfile.TemporaryDirectory() as work:
    sources = [*Path("core/exchange/src/main/java").rglob("*.java"), *(Path(__file__).parent / name for name in ("Slots.java", "Trial.java"))]
    subprocess.run([BIN / "javac", "-nowarn", "-proc:none", "-cp", "dist/latest/lib/*", "-d", work, *sources], check=True)
    java = [BIN / "java", *(f"@dist/latest/jvm/{name}.options" for name in ("common", "node", "replica")), "-Xmx6g", f"-Dmask={sum(1 << bit for bit in bits)}", *options]
    runs = [subprocess.Popen([*java, "-cp", f"{work}:dist/latest/lib/*", "Slots", tape, seconds, str(run // 2), str(-(run % 2))], stdout=subprocess.PIPE) for run in range(4)]
    slots = [np.loadtxt(run.stdout, dtype=np.int64)[500:] for run in runs]


def paired(one, other):
    ratio = np.log(one[:, 0] / other[:, 0])
    bounded = np.clip(ratio, -0.7, 0.7)
    drift = (np.convolve(bounded, np.ones(9), "same") - bounded) / 8
    signs = np.stack([(one[:, 1] >> bit & 1) * 2 - 1 for bit in bits], 1)
    return signs, np.clip(ratio - drift, -0.5, 0.5), np.minimum(np.minimum(one[:, 0], other[:, 0]), 2e6), one[:, 2]


signs, ratios, nanos, proposals = map(np.concatenate, zip(paired(*slots[:2]), paired(*slots[2:])))
for name, chosen in (("all batches", proposals >= 0), ("those with over 60 proposals", proposals > 60)):
    if chosen.sum() > 100:
        weights = nanos[chosen] / nanos[chosen].sum()
        effects = np.linalg.lstsq(signs[chosen] * np.sqrt(weights)[:, None], ratios[chosen] * np.sqrt(weights), rcond=None)[0]
        error = np.sqrt(((weights * (ratios[chosen] - signs[chosen] @ effects)) ** 2).sum())
        print(f"{name}:", *(f"[{bit}] {100 * effect:+.2f}" for bit, effect in zip(bits, effects)), f"standard error {100 * error:.2f}")
