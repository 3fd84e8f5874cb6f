"""Disks that fill up, fail, are lost or have bytes changed."""

import contextlib
import time

from acts import a_server, act, machine_of

# Lost disks


@act()
def snapshotters_wiped(trial, cluster, network):
    """Once history has been dropped, only the witnesses' memory then holds the venue."""
    with trial.window("unserved"), trial.window("deaf"):
        cluster.kill(cluster("risk"))
        for node in cluster("risk"):
            node.wipe()
        trial.recover(cluster.mend())
    trial.hold(10)


@act()
def witnesses_wiped_in_turn(trial, cluster, network):
    for witness in cluster("matching"):
        cluster.kill([witness])
        witness.wipe()
        cluster.await_ready(cluster.mend())


@act("damage")
def machine_wiped(trial, cluster, network):
    cluster.kill(machine := cluster.machine("a"))
    for node in machine:
        node.wipe()

# Full and failing disks. These need disks=ext4.


@contextlib.contextmanager
def may_exit(cluster, nodes):
    for node in nodes:
        node.may_exit = True
    yield
    cluster.mend()
    cluster.await_ready(nodes)
    for node in nodes:
        node.may_exit = False


def keep_full(trial, nodes, seconds=10):
    """Whatever a node frees is taken at once. One that exits is started again after 2 s, as systemd would."""
    trial.say("fill", *nodes)
    for _ in range(seconds // 2):
        for _ in range(20):
            for disk in {node.disk for node in nodes}:
                disk.fill()
            time.sleep(0.1)
        trial.cluster.restart_what_exited()


@act("full-disks")
def leaders_disk_full(trial, cluster, network):
    with may_exit(cluster, victims := [cluster.leader()]):
        keep_full(trial, victims)


@act("full-disks")
def machines_disks_full(trial, cluster, network):
    with may_exit(cluster, victims := [node for node in cluster.machine("b") if node.disk.image]):
        keep_full(trial, victims)


@act("full-disks")
def all_disks_full(trial, cluster, network):
    with trial.window("outage"), trial.window("deaf"), may_exit(cluster, victims := [node for node in cluster() if node.disk.image]):
        keep_full(trial, victims)
        cluster.mend()
        trial.recover()


@act("full-disks")
def leaders_disk_fails(trial, cluster, network):
    """Every read and write fails under the running nodes, and what was not fsynced is gone when the disks come back."""
    with may_exit(cluster, victims := [node for node in machine_of(cluster, cluster.leader()) if node.disk.image]):
        trial.say("fail", *victims)
        trial.tainted.update(victims)
        for disk in (disks := {node.disk for node in victims}):
            disk.lose_power()
        trial.hold(6)
        cluster.kill(victims, restarting=False)
        for disk in disks:
            disk.remount()

# Damaged files


def flip(trial, node, *patterns, files=3):
    """Changes a byte in each of a few files. It is near the start, since the rest of a reused file may mean nothing."""
    trial.tainted.add(node)
    found = sorted({path for pattern in patterns for path in node.directory.glob(pattern) if path.is_file()})
    for path in trial.random.sample(found, min(files, len(found))):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            if size := file.seek(0, 2):
                at = file.seek(trial.random.randrange(min(size, 200_000)))
                changed = bytes([file.read(1)[0] ^ 1 << trial.random.randrange(8)])
                file.seek(at)
                file.write(changed)
                trial.say("flip", path.relative_to(node.disk.path), at)


def damaged_while_down(trial, node, *patterns, files=3):
    trial.cluster.kill([node])
    flip(trial, node, *patterns, files=files)
    trial.cluster.await_ready(trial.cluster.mend())


@act("damage")
def raft_log_damaged(trial, cluster, network):
    damaged_while_down(trial, cluster.leader(), "raft/**/log_*")
    cluster.kill([trial.random.choice([node for node in cluster("sequencer") if node not in trial.tainted] or cluster("sequencer"))])
    trial.hold(2)


@act("damage")
def sequencers_small_files_damaged(trial, cluster, network):
    for pattern in "checkpoint", "raft/**/raft-meta*", "raft-synced", "lives", "format":
        damaged_while_down(trial, cluster.leader(), pattern)


@act("damage")
def streams_damaged_and_then_needed(trial, cluster, network):
    for node in cluster.followers()[0], *cluster("relay-a"):
        flip(trial, node, "stream/*", files=100)
    cluster.kill(needy := cluster("relay-b", "matching-a"))
    for node in needy:
        node.wipe()
    trial.tainted.update(needy)
    with trial.window("outage"), trial.window("deaf"):
        trial.recover(cluster.mend())


@act("damage")
def snapshots_damaged_and_then_needed(trial, cluster, network):
    flip(trial, cluster.nodes["risk-a"], "snapshots/*", files=100)
    trial.tainted.update(cluster("matching", "risk"))
    for node in cluster.nodes["matching-b"], cluster.nodes["risk-a"]:
        cluster.kill([node])
        cluster.await_ready(cluster.mend())


@act("damage")
def retained_output_damaged(trial, cluster, network):
    """One serving replica's memory of some sessions' responses, which they keep asking for again. The other replica serves on."""
    trial.damaged.add(replica := a_server(trial))
    for session in range(113, 100 + trial.options.sessions, 100):
        replica.post(f"fault/corrupt?what=output&session={session}")
    trial.hold(10)


@act("damage")
def archive_damaged(trial, cluster, network):
    """The read-back at the end needs every chunk."""
    trial.tainted.update(cluster("risk"))
    flip(trial, cluster.nodes["risk-a"], "output/*", files=10)
    trial.hold()
