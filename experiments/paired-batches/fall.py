#!/usr/bin/env python3
"""fall.py TAPE SECONDS VARIANT...: times variants in turns of 100 ms of venue time. Run it from the top of a built checkout, under taskset.

A variant is words in one argument: "." or a directory of classes that go before the build's, and then JVM options (see Fall.java).
Each JVM is frozen between its turns, so that its compilers gain nothing from the wait. The deciding threads share the first processor.
It prints each one's nanoseconds for a record: in all, against the first variant, and by second. TURNS=FILE keeps every turn.
A variant may be given several times. The last line has the mean and the range of each one's copies, against the first variant.
"""
import json, os, signal, statistics, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BIN = Path(os.environ.get("JDK", "/usr/lib/jvm/temurin-25-jdk-amd64"), "bin")
BUILD = Path(os.environ.get("BUILD", "dist/latest")).resolve()
LIBRARIES = f"{BUILD}/lib/*:{os.environ.get('MORE_JARS', '')}"


def start(variant, tape, work):
    classes, *words = variant.split()
    options = [f"@{BUILD}/jvm/{name}.options" for name in ("common", "node", "replica")]
    path = f"{work}:{'' if classes == '.' else classes + ':'}{LIBRARIES}"
    return subprocess.Popen([BIN / "java", *options, "-Xmx6g", "-XX:ActiveProcessorCount=8", "-XX:-UseDynamicNumberOfCompilerThreads", *words, "-cp", path, "Fall", tape], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def read(core):
    for line in core.stdout:
        if line.startswith(b"@ "):
            core.send_signal(signal.SIGSTOP)
            return [int(word) for word in line.split()[1:]]
        sys.stderr.buffer.write(line)
    sys.exit(f"a variant has ended with {core.wait()}: {core.args[4:-3]}")


def faults(core, thread):
    return int(Path(f"/proc/{core.pid}/task/{thread}/stat").read_text().rsplit(")", 1)[1].split()[7])


def compiling(core):
    tasks = [task for task in Path(f"/proc/{core.pid}/task").iterdir() if "Compiler" in (task / "comm").read_text()]
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) // 10**6


def main(tape, seconds, *variants):
    with tempfile.TemporaryDirectory() as work:
        subprocess.run([BIN / "javac", "-J-XX:-UsePerfData", "-J-XX:TieredStopAtLevel=1", "-nowarn", "-proc:none", "-cp", LIBRARIES, "-d", work, Path(__file__).parent / "Fall.java"], check=True)
        cores = [None] * len(variants)

        def begin(place):  # No more at once than there are processors, or the warm-ups fail.
            cores[place] = start(variants[place], tape, work)
            return read(cores[place])

        try:
            with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
                threads = list(pool.map(begin, range(len(variants))))
            first, *others = sorted(os.sched_getaffinity(0))
            for core, (thread, _) in zip(cores, threads):
                for task in os.listdir(f"/proc/{core.pid}/task"):
                    os.sched_setaffinity(int(task), {first} if int(task) == thread else others)
            turns = [[] for _ in cores]
            for turn in range(int(float(seconds) * 10)):
                for place in [(turn + step) % len(cores) for step in range(len(cores))]:
                    core, before = cores[place], faults(cores[place], threads[place][0])
                    compiled = compiling(core)
                    core.send_signal(signal.SIGCONT)
                    core.stdin.write(b"x")
                    turns[place].append([*read(core), faults(core, threads[place][0]) - before])
                    turns[place][-1][3] = compiling(core) - compiled
        finally:
            for core in filter(None, cores):
                core.kill()
    for variant, own in zip(variants, turns):
        cost = lambda some: sum(t[0] for t in some) // sum(t[1] for t in some)
        median = statistics.median(a[0] / b[0] for a, b in zip(own, turns[0]))
        print(f"{variant[-60:]:60} {cost(own):5} ns, total {cost(own) / cost(turns[0]):.3f}, median {median:.3f}, chain {own[-1][2] % 2**16:04x},",
              f"compiling {sum(t[3] for t in own)} ms |", *(cost(own[at : at + 10]) for at in range(0, len(own), 10)))
    typical = [statistics.median(own[turn][0] for own in turns) for turn in range(len(turns[0]))]
    shares = {}
    for variant, own in zip(variants, turns):
        shares.setdefault(variant, []).append(statistics.median(t[0] / usual for t, usual in zip(own, typical)))
    first = statistics.mean(shares[variants[0]])
    print("=", Path(tape).name, *(f"{statistics.mean(s) / first:.3f} ({min(s) / first:.3f} to {max(s) / first:.3f})" for s in shares.values()))
    if "TURNS" in os.environ:
        Path(os.environ["TURNS"]).write_text(json.dumps({"variants": variants, "began": threads, "turns": turns}))


main(*sys.argv[1:])
