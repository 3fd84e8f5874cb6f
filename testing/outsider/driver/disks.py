"""Disks that fill up, fail, are lost or have bytes changed."""

import contextlib
import signal
import subprocess
import time
from urllib.error import HTTPError

from acts import a_server, act, log_time, machine_of, run_wild
from cluster import OPERATOR, await_that
from operations import command, insist, reopen_after_a_loss

# Lost disks


@act()
def snapshotters_wiped(trial, cluster, network):
    """Once history has been dropped, only the witnesses' memory then holds the venue."""
    since = trial.now()
    with trial.window("unserved"), trial.window("deaf"):
        cluster.kill(cluster("risk"))
        for node in cluster("risk"):
            node.wipe()
        note_unrepeatable(trial, since)
        trial.recover(cluster.mend())
    trial.hold(10)


def note_unrepeatable(trial, since):
    """With both archives lost, output can be made again only from the oldest state that a replica has saved."""
    if saved := [int(path.stem) for node in trial.cluster() for kind in ("snapshot", "uncertified") for path in node.directory.glob(f"snapshots/*.{kind}")]:
        trial.say("unrepeatable through", min(saved), "of", saved)
        trial.windows.append(("unrepeatable", since, trial.now(), min(saved)))


@act()
def witnesses_wiped_in_turn(trial, cluster, network):
    for witness in cluster("matching"):
        cluster.kill([witness])
        witness.wipe()
        cluster.await_ready(cluster.mend())


@act()
def all_replicas_but_one_wiped(trial, cluster, network):
    leave_one_witness(trial, cluster, with_its_snapshots=True)


@act()
def every_snapshot_lost(trial, cluster, network):
    """One witness's memory is all that is left. If it asks for an operator, docs/runbooks/lost-disks.md is followed."""
    leave_one_witness(trial, cluster, with_its_snapshots=False)


@act()
def last_memory_resets_a_front_end(trial, cluster, network):
    """With the options of last-memory. A firewall answers for the one replica that has the old output, as if it were not running."""
    survivor = leave_one_witness(trial, cluster, with_its_snapshots=True)
    network.bar(cluster("orders-a"), [survivor], "reject with tcp reset")
    trial.hold(22)


def leave_one_witness(trial, cluster, with_its_snapshots):
    survivor = trial.random.choice(cluster("matching"))
    lost = [node for node in cluster("matching", "risk") if node is not survivor]
    since = trial.now()

    def undecided():
        statuses = cluster.statuses(lost + [survivor]).values()
        return not all(status.get("ready") for status in statuses) and not asks() and [status.get("not_ready") for status in statuses]

    def asks():
        return "waiting for an operator" in str(survivor.status().get("not_ready"))

    with trial.window("outage"), trial.window("deaf"):
        cluster.kill(lost)
        for node in lost:
            node.wipe()
        if not with_its_snapshots:
            trial.tainted.add(survivor)
            for path in survivor.directory.glob("snapshots/*"):
                path.unlink(missing_ok=True)
        note_unrepeatable(trial, since)
        cluster.mend()
        await_that("the replicas to recover, or to ask for an operator", undecided)
        if asks() and not with_its_snapshots:
            note_unrepeatable(trial, since)
            insist(trial, "accept-state", survivor, "--reason", "every snapshot is lost")
        trial.recover()
    return survivor


@act()
def unsynced_copy_loses_power(trial, cluster, network):
    """With disks=ext4. A follower runs on an old copy of its disk that nobody synced, so the power cut damages files that it never wrote."""
    cluster.pause([victim := trial.random.choice(cluster.followers())])
    victim.copy_disk()
    cluster.mend()
    trial.hold(2)
    cluster.kill([victim])
    victim.restore_old_disk(synced=False)
    trial.tainted.add(victim)
    cluster.await_ready(cluster.mend())
    with trial.outage():
        cluster.cut_power(cluster("sequencer"))


@act("damage")
def machine_wiped(trial, cluster, network):
    cluster.kill(machine := cluster.machine("a"))
    for node in machine:
        node.wipe()


def lose_quorum(trial, cluster, lost):
    """The relays run on, so by docs/runbooks/lost-disks.md nothing that a client has heard of may be lost."""
    reason, done = f"incident-{len(trial.windows)}", []

    def decide(action, node, *flags):
        if taken := not command(trial, action, node, "--reason", reason, *flags).returncode:
            done.append((action, node))
        return taken

    def unrecorded():
        lines = cluster.command("replay", "--actions").stdout.splitlines()
        return [(action, node) for action, node in done if not any(all(word in line for word in (f"node {node.id} ", OPERATOR, action, reason)) for line in lines)]

    def saying(words):
        return [node for node, status in cluster.statuses(cluster("sequencer")).items() if words in str(status.get("not_ready"))]

    with trial.window("held"):
        with trial.window("outage"), trial.window("deaf"):
            cluster.kill(lost)
            for node in lost:
                node.wipe()
            cluster.mend()
            await_that("the sequencers to ask for an operator", lambda: not saying("waiting for an operator") and cluster.statuses(cluster("sequencer")))
            trial.hold(3)
            if saying("a relay holds records"):
                trial.broken += [("override-not-refused", node.name) for node in cluster("sequencer") if decide("override", node, "--accept-data-loss")]
                cluster.kill(cluster("orders", "feeds", "matching", "risk"), signal.SIGTERM)
                await_that("put-back", lambda: not any(decide("put-back", node) for node in cluster("sequencer")), 60)

            def leaderless():
                for node in saying("waiting for an operator: only")[:1]:
                    decide("override", node, "--accept-data-loss")
                return not all(status.get("ready") for status in cluster.statuses(cluster("sequencer")).values()) and cluster.statuses(cluster("sequencer"))

            await_that("the sequencers to go on", leaderless)
            trial.recover(cluster.mend())
        reopen_after_a_loss(trial)
    await_that("the operator's actions to be in the sequence", unrecorded, 20)


@act("lost-quorum")
def followers_lose_their_disks(trial, cluster, network):
    lose_quorum(trial, cluster, cluster.followers())


@act("lost-quorum")
def only_a_laggard_keeps_its_disk(trial, cluster, network):
    network.part([laggard := trial.random.choice(cluster.followers())], cluster())
    trial.hold(2)
    lose_quorum(trial, cluster, [node for node in cluster("sequencer") if node is not laggard])


@act("lost-quorum")
def all_sequencers_lose_their_disks(trial, cluster, network):
    lose_quorum(trial, cluster, cluster("sequencer"))

# A full archive


@act()
def archive_fills(trial, cluster, network):
    def size(path):
        try:
            return path.stat().st_size
        except FileNotFoundError:
            return 0

    def megabytes():
        return min(sum(map(size, node.directory.glob("output/*"))) for node in cluster("risk")) >> 20

    wanted = max(8, megabytes()) + 8
    await_that("the archives to outgrow their size", lambda: megabytes() < wanted)


@act()
def snapshotters_wiped_in_turn(trial, cluster, network):
    """The second keeps its disk until the first says that its archive has no gap."""
    for node in cluster("risk"):
        cluster.kill([node])
        node.wipe()
        cluster.await_ready(cluster.mend())
        await_that(f"{node} to copy the archive", lambda: (status := node.status()).get("archived_after") != 0 and status)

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
        since = log_time()
        for disk in (disks := {node.disk for node in victims}):
            disk.lose_power()
        trial.hold(6)
        cluster.kill(victims, restarting=False)
        trial.failed_disks.append((victims, since, log_time()))
        for disk in disks:
            disk.remount()


def fail_an_fsync(trial, cluster, node, must_stop):
    """The next fsync of each thread fails. The tracer slows the node in a way that no disk would, so waits are not judged."""
    calls, trace = "fsync,fdatasync,msync", trial.work / f"{node}.trace"
    with trial.window("outage"), trial.window("deaf"), may_exit(cluster, [node]):
        trial.say("fail an fsync of", node)
        tracer = subprocess.Popen(["strace", "-qq", "-f", "-y", "-o", trace, "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO:when=1", "-p", str(node.process.pid)])
        await_that("an fsync to fail", lambda: not (trace.exists() and "INJECTED" in trace.read_text()), 30)
        tracer.terminate()
        tracer.wait()
        with contextlib.suppress(subprocess.TimeoutExpired):
            node.process.wait(5)
        if must_stop and node.process.poll() is None:
            trial.broken.append(("not-stopped", f"{node} runs on after {trace.read_text()[:300]}"))
        cluster.cut_power(cluster())
        trial.recover(cluster.mend())


@act("failed-fsyncs")
def leaders_fsync_fails(trial, cluster, network):
    fail_an_fsync(trial, cluster, cluster.leader(), must_stop=True)


@act("failed-fsyncs")
def relays_fsync_fails(trial, cluster, network):
    fail_an_fsync(trial, cluster, trial.random.choice(cluster("relay")), must_stop=True)


@act("failed-fsyncs")
def snapshotters_fsync_fails(trial, cluster, network):
    """It may write the file afresh instead of stopping."""
    fail_an_fsync(trial, cluster, trial.random.choice(cluster("risk")), must_stop=False)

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
        try:
            replica.post(f"fault/corrupt?what=output&session={session}")
        except HTTPError as refusal:  # It may already have found the first damage, and thrown its output away.
            if session == 113 or refusal.code != 409:
                raise
    trial.hold(10)


@act("damage")
def archive_damaged(trial, cluster, network):
    """The read-back at the end needs every chunk."""
    trial.tainted.update(cluster("risk"))
    flip(trial, cluster.nodes["risk-a"], "output/*", files=10)
    trial.hold()


# All of it at once


@act()
def wild_with_damage(trial, cluster, network):
    """With disks=ext4. Between wild's faults, disks fill, stall and rot, links lose packets, a clock is wrong and one witness's memory is corrupted."""
    random, witness, bad_clock = trial.random, trial.random.choice(cluster("matching")), trial.random.choice(cluster("sequencer"))
    on_disks = [node for node in cluster() if node.disk.image]

    def tell(node, fault):
        if node.process and not node.paused:
            with contextlib.suppress(OSError):
                node.post(fault, 1)

    def harm(may_lose_its_disk):
        dice = random.randrange(12)
        if dice < 2:
            tell(random.choice(cluster("sequencer")), f"fault/stall?ms={random.choice([300, 1200, 4000])}")
        elif dice < 4:
            trial.say("fill", victim := random.choice(on_disks))
            victim.disk.fill()
        elif dice == 4:
            tell(bad_clock, f"fault/clock?offset_s={random.choice([-86400, 3600, 30 * 86400])}")
        elif dice == 5:
            trial.suspects.add(witness)
            tell(witness, f"fault/corrupt?seed={random.randrange(10**6)}")
        elif dice == 6:
            trial.say("lose packets of", victim := random.choice(cluster()))
            network.lose([victim], cluster(), 30)
        elif dice == 7:
            flip(trial, may_lose_its_disk, "raft/**/log_*", files=1)
        elif dice == 8:
            flip(trial, cluster.nodes["risk-a"], "snapshots/*", "output/*", files=2)

    trial.tainted.update(cluster("risk"))
    with trial.window("outage"), trial.window("deaf"), may_exit(cluster, on_disks):
        run_wild(trial, cluster, network, harm)
        tell(bad_clock, "fault/clock?offset_s=0")
        # Rot must be found before the next act picks another sequencer to lose its disk.
        for node in trial.tainted.intersection(cluster("sequencer")):
            cluster.kill([node])
            trial.recover(cluster.mend())
