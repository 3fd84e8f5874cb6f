"""Relays that have restarted are not vouched for until the next block, so these acts restart them when none can come."""

import signal

from acts import act
from disks import lose_quorum


def restart(cluster, nodes):
    cluster.kill(nodes, signal.SIGTERM)
    for node in nodes:
        node.start()


def lose_quorum_and_restart_relays(trial, cluster, lost):
    with trial.window("outage"), trial.window("deaf"):
        cluster.kill(lost)
        trial.hold(1)
        cluster.kill(cluster("relay"), signal.SIGTERM)
        lose_quorum(trial, cluster, lost)


@act("unvouched")
def only_a_laggard_keeps_its_disk_and_relays_restart(trial, cluster, network):
    network.part([laggard := trial.random.choice(cluster.followers())], cluster())
    trial.hold(2)
    lose_quorum_and_restart_relays(trial, cluster, [node for node in cluster("sequencer") if node is not laggard])


@act("unvouched")
def all_sequencers_lose_their_disks_and_relays_restart(trial, cluster, network):
    lose_quorum_and_restart_relays(trial, cluster, cluster("sequencer"))


@act("unvouched")
def old_disks_and_relays_restart(trial, cluster, network):
    """Only the relays can show that the disks have gone back."""
    sequencers = cluster("sequencer")
    with trial.window("outage"), trial.window("deaf"):
        cluster.pause(sequencers)
        for node in sequencers:
            node.copy_disk()
        cluster.mend()
        trial.hold(4)
        cluster.kill(sequencers)
        for node in sequencers:
            node.restore_old_disk()
            node.reboot()
        trial.hold(1)
        cluster.kill(cluster("relay"), signal.SIGTERM)
        lose_quorum(trial, cluster, [])


@act("unvouched")
def relays_and_replicas_restart_without_a_quorum(trial, cluster, network):
    """The sequencers come 15 s after the others. The logs show whether the replicas used that time to load."""
    with trial.outage():
        cluster.kill(cluster("sequencer"))
        trial.hold(1)
        restart(cluster, cluster("relay", "matching", "risk"))
        trial.hold(15)


@act("unvouched")
def one_machine_was_behind_when_the_quorum_went(trial, cluster, network):
    """The control for the act above: the relays of two machines run on, and so stay vouched for."""
    with trial.outage():
        cluster.kill(cluster("relay-a"))
        trial.hold(1)
        cluster.kill(cluster("sequencer"))
        trial.hold(1)
        restart(cluster, cluster("matching", "risk"))
        for node in cluster("relay-a"):
            node.start()
        trial.hold(15)
