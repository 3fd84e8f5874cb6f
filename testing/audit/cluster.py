"""A real cluster of `meridian node` processes, and the things that can be done to each."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import wire
from layouts import FRONT_ENDS, LAYOUTS

# Small enough that a short run compacts logs, takes snapshots and replays from the archive.
SETTINGS = {"initial_rules": 1, "segment_mb": 1, "snapshot_every_messages": 20_000, "recent_output_mb": 8,
            "warm_up_ms": 0}
JVM_FLAGS = "-Xms256m -XX:TieredStopAtLevel=1"
PORTS_EACH = 7  # As many as a node with four roles has.
PORT_ATTEMPTS = 1_000
OUTGOING_PORTS = Path("/proc/sys/net/ipv4/ip_local_port_range")
PATIENCE_SECONDS = 45
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Stuck(Exception):
    pass


def await_that(what, obstacle):
    """Waits until `obstacle()` finds none."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while found := obstacle():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {PATIENCE_SECONDS} s for {what}: {found}")
        time.sleep(0.1)


def build():
    """Returns the launcher of a build that stays as it is, whatever happens to the sources meanwhile."""
    home = Path(__file__).resolve().parents[2]
    subprocess.run([home / "meridian", "--help"], stdout=subprocess.DEVNULL, check=True)
    return (home / "dist/latest/meridian").resolve()


def ports_to_choose_from(count):
    """Outside those that outgoing connections get, or one of them could take a port while its node is down."""
    usual = range(2_000, 30_000)
    try:
        lowest, highest = map(int, OUTGOING_PORTS.read_text().split())
    except OSError:
        return usual
    below, above = range(usual.start, min(lowest, usual.stop)), range(max(highest + 1, usual.start), 65_536)
    return next((ports for ports in (below, above) if len(ports) >= 10 * count), usual)


def free_ports(count):
    ports = ports_to_choose_from(count)
    for _ in range(PORT_ATTEMPTS):
        first = random.choice(ports[:-count])
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            continue
    raise Stuck(f"found no {count} free ports in a row from {ports.start} to {ports[-1]}")


class Node:
    def __init__(self, cluster, role, name, port):
        self.cluster, self.role, self.name, self.port, self.service_port = cluster, role, name, port, port + 2
        self.directory, self.process = cluster.directory / name, None
        self.old_disk = cluster.directory / f"{name}.old"

    def did(self, what, **facts):
        self.cluster.recorder.note(what, node=self.name, **facts)

    def start(self, *flags):
        self.directory.mkdir(exist_ok=True)
        with open(self.cluster.directory / f"{self.name}.log", "ab") as log:
            # A supervised node ends when its input closes, so none outlives this program.
            self.process = subprocess.Popen(
                [self.cluster.launcher, "node", self.name, "-c", self.cluster.file, "--fault-injection", "--supervised",
                 *flags], stdin=subprocess.PIPE, stdout=log, stderr=log, env={"MERIDIAN_JVM_FLAGS": JVM_FLAGS, **os.environ})
        self.did("start")

    def check_alive(self):
        if self.process and self.process.poll() is not None:
            self.did("exited", status=self.process.returncode)
            self.start()

    def kill(self):
        self.check_alive()
        self.process.kill()
        self.process.communicate()
        self.process = None
        self.did("kill")

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.did("pause")

    def resume(self):
        self.did("resume")
        self.process.send_signal(signal.SIGCONT)

    def copy_disk(self):
        self.pause()
        shutil.copytree(self.directory, self.old_disk, symlinks=True)
        self.resume()

    def wipe(self):
        shutil.rmtree(self.directory)
        self.did("wipe")

    def restore_old_disk(self):
        shutil.rmtree(self.directory)
        shutil.copytree(self.old_disk, self.directory, symlinks=True)
        self.did("stale")

    def scribble(self, pattern):
        for path in self.directory.glob(pattern):
            if path.is_file() and path.stat().st_size > 64:
                with open(path, "r+b") as file:
                    file.seek(path.stat().st_size // 2)
                    file.write(b"\xa5" * 16)
                self.did("scribble", file=path.name)

    def fault(self, name, query=""):
        self.did(name, query=query)
        self.post(f"fault/{name}?{query}")

    def post(self, path):
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}/{path}", b"", {"Meridian-Operator": "audit"})
        HTTP.open(request, timeout=20).close()

    def status(self):
        try:
            with HTTP.open(f"http://127.0.0.1:{self.port}/status", timeout=1) as answer:
                return json.load(answer)
        except OSError as error:
            return {"not_ready": str(error)}


class Cluster:
    def __init__(self, launcher, directory, recorder, layout, first_port):
        self.launcher, self.directory, self.recorder = launcher, directory, recorder
        self.file, self.nodes = directory / "cluster.toml", {}
        kinds = LAYOUTS[layout]
        port = first_port or free_ports(PORTS_EACH * sum(count for _, count in kinds.values()))
        lines = ['name = "audit"', f'operator_credential = "{wire.credential(1).hex()}"', "[settings]"]
        lines += [f"{key} = {value}" for key, value in SETTINGS.items()]
        for kind, (roles, count) in kinds.items():
            for name in (f"{kind}-{number + 1}" for number in range(count)):
                self.nodes[name] = Node(self, kind, name, port)
                lines += ["[[node]]", f"id = {len(self.nodes)}", f'name = "{name}"', f"roles = {json.dumps(roles)}",
                          'host = "127.0.0.1"', f"port = {port}", f'directory = "{name}"']
                port += PORTS_EACH
        directory.mkdir()
        self.file.write_text("\n".join(lines) + "\n")

    def named(self, names):
        return [self.nodes[name] for name in names.split()]

    def with_front_ends(self, names):
        """These nodes, and beside each replica that feeds front ends, the front end with the same number."""
        pairs = (name.split("-") for name in names.split())
        return self.named(names) + [self.nodes[f"{FRONT_ENDS[role]}-{number}"] for role, number in pairs if role in FRONT_ENDS]

    def of(self, role):
        return [node for node in self.nodes.values() if node.role == role]

    def form(self):
        founders = [node.name for node in self.of("sequencer")]
        subprocess.run([self.launcher, "found", *founders, "-c", self.file], stdout=subprocess.DEVNULL, check=True)
        for node in self.nodes.values():
            node.start()
        self.await_ready()

    def await_ready(self):
        def unready():
            for node in self.nodes.values():
                node.check_alive()
                status = node.status()
                if not status.get("ready"):
                    return node.name, status.get("not_ready")
                if status.get("fences"):
                    node.did("fences", fences=status["fences"])
            return None

        await_that("every node to be ready", unready)

    def leader(self):
        leaders = []

        def leaderless():
            leaders[:] = [node for node in self.of("sequencer") if node.status().get("leader")]
            return len(leaders) != 1

        await_that("one leader", leaderless)
        return leaders[0]

    def give_the_lead_to(self, successor):
        if (leader := self.leader()) is not successor:
            leader.post(f"admin/transfer?to={successor.name}")
        await_that("the handover", lambda: self.leader() is not successor)

    def followers(self):
        leader = self.leader()
        return [node for node in self.of("sequencer") if node is not leader]

    def command(self, output, *arguments):
        """Starts a `meridian` command, whose output becomes evidence."""
        with open(output, "w") as file:
            return subprocess.Popen([self.launcher, *map(str, arguments), "-c", self.file], stdout=file)

    def stop(self):
        running = [node.process for node in self.nodes.values() if node.process]
        for process in running:
            process.terminate()
            process.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + 3
        for process in running:
            try:
                process.wait(max(0, deadline - time.monotonic()))
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
