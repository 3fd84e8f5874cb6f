"""What each machine of a measured run does. It needs only Python, and runs in the bundle's directory.

machine.py run HOST CLOCK OUT            runs the machine's processes until SIGTERM, and watches them and its links
machine.py echo HOST                     on CLOCK, an idle machine: answers the others' probes
machine.py cut FAULTS OUTAGES            beside the benchmark: notes when a zone is cut off, and when its risk replica is back
machine.py profile OUT LIBRARY FROM FOR  has async-profiler sample the machine's processes, from that Unix time on
machine.py favour OUT FOR                every 3 s, gives deciding threads the next of: nothing, nice -10, a processor of their own
machine.py pack OUT FROM FOR             after the run: keeps only that span, compressed
"""
import contextlib
import functools
import itertools
import json
import lzma
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from multiprocessing import Process
from pathlib import Path
from typing import Any

ECHO_PORT = 7300
Node = dict[str, Any]


def nodes() -> list[Node]:
    return list(tomllib.loads(Path("cluster.toml").read_text())["node"])


def marks_of(out: Path) -> Path:
    return Path("/dev/shm") / ("marks" + str(out).replace("/", "-"))


@functools.cache
def operator_tls() -> ssl.SSLContext | None:
    key = next(Path("keys/operators").glob("*.key"), None)
    if key is None:
        return None
    context = ssl.create_default_context(cafile="keys/authorities/nodes.pem")
    context.check_hostname = False
    context.load_cert_chain(key.with_suffix(".pem"), key)
    return context


def status(node: Node) -> dict[str, Any]:
    address = f"{'https' if operator_tls() else 'http'}://{node['host']}:{node['port']}/status"
    try:
        with urllib.request.urlopen(address, timeout=0.3, context=operator_tls()) as answer:
            return dict(json.load(answer))
    except (OSError, ValueError):
        return {}


def echo(host: str) -> None:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind((host, ECHO_PORT))
    while True:
        with contextlib.suppress(OSError):
            asked, sender = link.recvfrom(16)
            link.sendto(asked + struct.pack("q", time.monotonic_ns()), sender)


def echoes(hosts: list[str], pause: float) -> Any:
    """Asks the hosts in turn. Yields each answer as a host's place and three times, and None before each question."""
    link = socket.socket(type=socket.SOCK_DGRAM)
    for place, address in itertools.cycle(enumerate([socket.gethostbyname(host) for host in hosts])):
        yield None
        end = time.monotonic() + pause
        with contextlib.suppress(OSError):
            link.sendto(struct.pack("2q", place, time.monotonic_ns()), (address, ECHO_PORT))
        while (left := end - time.monotonic()) > 0:
            link.settimeout(left)
            with contextlib.suppress(OSError):
                yield (*struct.unpack("3q", link.recv(24)), time.monotonic_ns())


def probe(hosts: list[str], file: Path) -> None:
    with file.open("w", buffering=1) as out:
        for answer in filter(None, echoes(hosts, 0.02)):
            print(json.dumps([time.time(), hosts[answer[0]], *answer[1:]]), file=out)


def threads(names: dict[int, str]) -> dict[str, list[int]]:
    """Microseconds running, waiting for a processor and in the kernel, and turns on a processor."""
    found = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError, ValueError):
            ran, waited, turns = map(int, (task / "schedstat").read_text().split())
            if ran > 50e6:
                head, _, fields = (task / "stat").read_text().rpartition(") ")
                name = f"{names.get(int(task.parts[2]), 'other')} {task.name} {head.partition('(')[2]}"
                found[name] = [ran // 1000, waited // 1000, int(fields.split()[12]) * 10_000, turns]
    return found


def processes(host: str) -> dict[int, str]:
    found = {}
    own = Path("hosts", host).read_text().split()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            if words[0].endswith("java") and (process / "cwd").resolve() == Path.cwd():
                found[int(process.name)] = next((name for name in own if name in words), own[0])
    return found


def watch(host: str, file: Path) -> None:
    own = [node for node in nodes() if node["host"] == host]
    with file.open("w", buffering=1) as out:
        while True:
            time.sleep(1 - time.time() % 1)
            sample = {"at": time.time(), "monotonic": time.monotonic_ns(), "threads": threads(processes(host))}
            sample["cpu"] = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
            rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
            sample["links"] = {row[0]: [int(row[at]) for at in (1, 2, 9, 10)] for row in rows}
            rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
            sample["disks"] = {row[2]: [int(row[at]) for at in (7, 9, 12)] for row in rows if int(row[7])}
            rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp")]
            sample["resent"] = int(dict(zip(*rows))["RetransSegs"])
            sample["status"] = {node["name"]: status(node) for node in own}
            print(json.dumps(sample), file=out)


def run(host: str, clock: str, out: Path) -> None:
    marks_of(out).mkdir()
    out.mkdir(parents=True)
    model = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if line.startswith("cpu family"))
    (out / "machine").write_text(json.dumps({"host": host, "family": model.split()[-1], "processors": os.cpu_count()}))
    is_load = all(node["host"] != host for node in nodes())
    asked = "orders" if is_load else "sequencer"
    peers = [node["host"] for node in nodes() if asked in node["roles"] and node["host"] != host]
    watchers = [
        Process(target=echo, args=(host,), daemon=True),
        Process(target=probe, args=([each for peer in peers for each in (clock, peer)], out / "probes"), daemon=True),
        Process(target=watch, args=(host, out / "samples"), daemon=True),
    ]
    for watcher in watchers:
        watcher.start()
    flags = f"-Xlog:async -Xlog:safepoint=info:file={out}/pauses-%p:timemillis -XX:+StartAttachListener -XX:+EnableDynamicAgentLoading"
    environment = {**os.environ, "MERIDIAN_MARKS": str(marks_of(out)), "JAVA_TOOL_OPTIONS": flags}
    with (out / "log").open("w") as log, subprocess.Popen(["./start", host], stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment):
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        signal.sigwait([signal.SIGTERM])


def cut(faults: Path, outages: Path) -> None:
    """The cut counts from the last answer of the first machine that fell silent. The risk replica is excused as the benchmark's own faults excuse it."""
    hosts = sorted({node["host"] for node in nodes()})
    heard: dict[str, float] = {}
    began, silent = 0.0, set()
    for answer in echoes(hosts, 0.001):
        now = time.time()
        if answer:
            heard[hosts[answer[0]]] = now
        quiet = {host for host, at in heard.items() if now - at > 4}
        if quiet and not began:
            began = min(heard[host] for host in quiet)
            faults.write_text(f"{began:.3f}\n")
        if began and not quiet:
            break
        silent |= quiet
    print(f"cut at {began:.3f}, healed at {now:.3f}:", *sorted(silent), flush=True)
    head = max(status(node).get("sequence", 0) for node in nodes() if "sequencer" in node["roles"])
    for node in (node for node in nodes() if "risk" in node["roles"] and node["host"] in silent):
        caught_up = False
        while not caught_up and time.time() < now + 120:
            time.sleep(0.2)
            seen = status(node)
            caught_up = bool(seen.get("ready")) and seen.get("sequence", 0) >= head
            outages.with_suffix(".new").write_text(f"{began:.3f} {time.time() + 0.5:.3f} {node['name']}\n")
            outages.with_suffix(".new").replace(outages)
        print(f"{node['name']} caught up: {caught_up}, after {time.time() - now:.1f} s", flush=True)


def profile(out: Path, library: str, unix_from: float, seconds: float) -> None:
    own = processes(json.loads((out / "machine").read_text())["host"])
    for at, command in ((unix_from, "start,event=cpu,interval=10ms,threads"), (unix_from + seconds, "stop,collapsed,simple,threads,file={}")):
        time.sleep(max(0, at - time.time()))
        for pid, name in own.items():
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as link:
                link.connect(f"/tmp/.java_pid{pid}")
                link.sendall(f"1\0load\0{library}\0true\0{command.format(out / (name + '.collapsed'))}\0".encode())
                link.recv(4096)


def favour(out: Path, seconds: float) -> None:
    own = processes(json.loads((out / "machine").read_text())["host"])
    *others, last = everywhere = sorted(os.sched_getaffinity(0))
    for _ in range(int(seconds / 3)):
        time.sleep(3 - time.time() % 3)
        turn = int(time.time() / 3) % 3
        for task in (task for pid in own for task in Path(f"/proc/{pid}/task").glob("*")):
            with contextlib.suppress(OSError):
                decides = "/c" in (task / "comm").read_text()
                os.setpriority(os.PRIO_PROCESS, int(task.name), -10 if decides and turn == 1 else 0)
                os.sched_setaffinity(int(task.name), everywhere if turn < 2 else [last] if decides else others)


def pack(out: Path, unix_from: float, seconds: float) -> None:
    """A line of marks is a thread, a kind, and three columns of differences. Times are microseconds of the machine's monotonic clock."""
    begin = time.monotonic_ns() + (unix_from - time.time()) * 1e9
    with (out / "marks").open("w") as lines:
        for path in marks_of(out).iterdir():
            rows = defaultdict(list)
            with path.open("rb") as marks:
                for at, kind, a, b in struct.iter_unpack("4q", marks.read(path.stat().st_blocks * 512)):
                    if begin < at < begin + seconds * 1e9:
                        rows[kind].append((at // 1000, a, b))
            for kind, own in rows.items():
                print(path.name, kind, *(now - before for column in zip(*own) for before, now in zip((0, *column), column)), file=lines)
    shutil.rmtree(marks_of(out))
    for name, key in (("samples", "at"), ("probes", 0)):
        lines = (out / name).read_text().split("\n")[:-1]
        (out / name).write_text("".join(f"{line}\n" for line in lines if -3 < json.loads(line)[key] - unix_from < seconds + 3))
    for file in list(out.iterdir()):
        file.with_name(file.name + ".xz").write_bytes(lzma.compress(file.read_bytes(), preset=2))
        file.unlink()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["run", host, clock, out]:
            run(host, clock, Path(out))
        case ["echo", host]:
            echo(host)
        case ["cut", faults, outages]:
            cut(Path(faults), Path(outages))
        case ["profile", out, library, unix_from, seconds]:
            profile(Path(out), library, float(unix_from), float(seconds))
        case ["favour", out, seconds]:
            favour(Path(out), float(seconds))
        case ["pack", out, unix_from, seconds]:
            pack(Path(out), float(unix_from), float(seconds))
        case _:
            sys.exit(__doc__)
