#!/usr/bin/env python3
"""Times the cores of several commits on one tape. Each has a JVM, and they take turns on one processor."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[2] / "dist/latest"


def start(commit: str, tape: str, work: Path) -> subprocess.Popen[bytes]:
    work.mkdir()
    sources = subprocess.check_output(["git", "archive", commit, "core/exchange/src/main", "apps/*/src/main/resources/jvm/*"])
    subprocess.run(["tar", "-x", "-C", work], input=sources, check=True)
    turn = (HERE / "Turn.java").read_text()
    if not list(work.rglob("FlatMemory.java")):
        turn = re.sub(".*// SLABS", "core.receive(meridian.core.store.SpareSlabs.delivery());", turn)
    (work / "Turn.java").write_text(turn)
    subprocess.run(["javac", "-proc:none", "-cp", f"{BUILD}/lib/*", "-d", work, *work.rglob("*.java")], check=True)
    options = [f"@{next(work.rglob(name + '.options'))}" for name in ("common", "node", "replica")]
    processor = str(min(os.sched_getaffinity(0)))
    command = ["java", *options, "-Xms5g", "-Xmx5g", "-cp", f"{work}:{BUILD}/lib/*", "Turn", tape, processor]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def main(tape: str, millions: str, *commits: str) -> None:
    with tempfile.TemporaryDirectory() as work:
        cores = [start(commit, tape, Path(work, str(place))) for place, commit in enumerate(commits)]
        totals = [[json.loads(core.stdout.readline())] for core in cores]
        while totals[0][-1][2] < int(millions) * 10**6 and not totals[0][-1][4]:
            first = len(totals[0])
            for place in ((first + step) % len(cores) for step in range(len(cores))):
                cores[place].stdin.write(b"x")
                totals[place].append(json.loads(cores[place].stdout.readline()))
        for commit, core, turns in zip(commits, cores, totals, strict=True):
            core.communicate()
            deciding, publishing, records, chain, _ = turns[-1]
            worst = max((end[0] - begin[0]) // max(1, end[2] - begin[2]) for begin, end in zip(turns, turns[6:], strict=False))
            print(f"{commit} deciding {deciding // records} ns, in its worst 600,000 records {worst}, publishing {publishing // records}, chain {chain % 2**64:016x}")


main(*sys.argv[1:])
