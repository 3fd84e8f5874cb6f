#!/usr/bin/env python3
"""turns.py TAPE MILLIONS VARIANT...: times variants of the core in turns of 25,600 records, on the first processor that it may use.

A variant is words in one argument: a checkout that has been built, then any of this directory's patches without ".patch", and JVM options.
For each it prints the deciding thread's nanoseconds for a record, and its median turn and worst 600,000 records against the first variant's.
"""

import os
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("JDK", "/usr/lib/jvm/temurin-25-jdk-amd64"), "bin")
SOURCES = "core/exchange/src/main"


def start(variant: str, tape: str, work: Path) -> subprocess.Popen[bytes] | None:
    checkout, *words = variant.split()
    build = Path(checkout, "dist/latest")
    work.mkdir()
    subprocess.run(["cp", "-r", "--parents", SOURCES, work], cwd=checkout, check=True)
    steps = [["patch", "-sp1", "-d", work, "-i", HERE / f"{word}.patch"] for word in words if not word.startswith("-")]
    if any(subprocess.run(step, check=False).returncode for step in steps):
        return None
    sources = [HERE / "Turn.java", *work.rglob("*.java")]
    if subprocess.run([BIN / "javac", "-nowarn", "-proc:none", "-cp", f"{build}/lib/*", "-d", work, *sources], check=False).returncode:
        return None
    options = [f"@{build}/jvm/{name}.options" for name in ("common", "node", "replica")] + [word for word in words if word.startswith("-")]
    command = [BIN / "java", *options, "-Xms3g", "-Xmx3g", "-cp", f"{work}:{build}/lib/*", "Turn", tape, str(min(os.sched_getaffinity(0)))]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def read(core: subprocess.Popen[bytes]) -> list[int]:
    return [int(word) for word in core.stdout.readline().split()]


def main(tape: str, millions: str, *variants: str) -> None:
    with tempfile.TemporaryDirectory() as work, ThreadPoolExecutor() as pool:
        started = pool.map(lambda place: start(variants[place], tape, Path(work, str(place))), range(len(variants)))
        cores = [(variant, core, [read(core)]) for variant, core in zip(variants, list(started), strict=True) if core]
        cores = [each for each in cores if each[2][0]]
        first = cores[0][2]
        while first[-1][1] < float(millions) * 10**6:
            shift = len(first) % len(cores)
            for _, core, totals in cores[shift:] + cores[:shift]:
                core.stdin.write(b"x")
                totals.append(read(core))
        for variant, core, totals in cores:
            core.communicate()
            turns = [[end[0] - begin[0] for begin, end in pairwise(each)] for each in (totals, first)]
            median = statistics.median(own / other for own, other in zip(*turns, strict=True))
            worst = [max(sum(each[place : place + 24]) for place in range(len(each))) for each in turns]
            nanos, records, chain = totals[-1]
            print(Path(tape).name, variant[:30], nanos // records, f"{median:.3f} {worst[0] / worst[1]:.2f} {chain % 2**16:04x}")


main(*sys.argv[1:])
