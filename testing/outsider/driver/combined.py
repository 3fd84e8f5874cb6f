"""Fixed combinations of faults, so that every audit meets the same ones. Each but the last leaves a majority of sequencers and of witnesses.

A replica needs its own machine's relays. So where those fail, the risk replica that fails is that machine's too, and the other can answer queries."""
# mypy: allow-untyped-decorators

from typing import Any

from acts import act, others
from network import CLIENTS


def corrupt(trial: Any, node: Any, fault: str) -> None:
    trial.damaged.add(node)
    node.post(f"fault/{fault}")


@act("combined")
def several_killed_and_paused(trial: Any, cluster: Any, network: Any) -> None:
    leader = cluster.leader()
    cluster.pause(cluster("feeds-b", "risk-b"))
    cluster.kill([leader, *cluster("orders-a", "matching-b", "relay-b")])
    trial.hold()


@act("combined")
def several_paused_as_a_witness_is_corrupted(trial: Any, cluster: Any, network: Any) -> None:
    leader = cluster.leader()
    corrupt(trial, cluster.nodes["matching-a"], "corrupt?seed=1")
    network.part(cut_off := cluster("relay-a", "feeds-c", "risk-a"), others(cluster, cut_off))
    cluster.pause([leader, *cluster("orders-b")])
    trial.hold()


@act("combined")
def several_cut_off_as_a_witness_switches_late(trial: Any, cluster: Any, network: Any) -> None:
    leader = cluster.leader()
    corrupt(trial, cluster.nodes["matching-b"], "switch_offset?by=1")
    trial.hold(0.5)
    cluster.pause(cluster("relay-b"))
    network.part(cut_off := [leader, cluster("orders")[-1], *cluster("feeds-b", "risk-b")], others(cluster, cut_off))
    trial.hold()


@act("combined")
def several_wiped(trial: Any, cluster: Any, network: Any) -> None:
    cluster.kill(nodes := [cluster.leader(), *cluster("relay-c", "matching-c", "orders-a", "feeds-b", "risk-a")])
    for node in nodes:
        node.wipe()


@act("combined")
def several_corrupted_as_a_clock_is_wrong(trial: Any, cluster: Any, network: Any) -> None:
    leader, (follower, *_) = cluster.leader(), cluster.followers()
    follower.post("fault/clock?offset_s=3600")
    network.part(cluster("matching-c"), [*cluster(), CLIENTS])
    corrupt(trial, cluster.nodes["risk-a"], "corrupt?seed=1")
    corrupt(trial, leader, "corrupt")
    trial.hold()
    follower.post("fault/clock?offset_s=0")


@act("combined")
def several_given_old_disks(trial: Any, cluster: Any, network: Any) -> None:
    cluster.pause(nodes := [stale := cluster.followers()[0], *cluster("relay-a", "risk-a")])
    for node in nodes:
        node.copy_disk()
    cluster.mend()
    trial.hold()
    cluster.await_ready()
    if (leader := cluster.leader()) is not stale:
        leader.post(f"admin/transfer?to={stale}")
    trial.hold(1)
    cluster.pause(cluster("matching-a"))
    cluster.kill(nodes)
    for node in nodes:
        node.restore_old_disk()
    trial.hold(1)


@act("combined")
def several_killed_as_a_replica_switches_early(trial: Any, cluster: Any, network: Any) -> None:
    corrupt(trial, cluster.nodes["risk-a"], "switch_offset?by=-1")
    cluster.kill([cluster.leader(), *cluster("matching-a")])
    trial.hold()


@act("combined")
def rush_without_a_majority(trial: Any, cluster: Any, network: Any) -> None:
    """30,000 more requests wait for over a second. The front ends have no credits for so many, so some must be shed."""
    with trial.outage():
        cluster.pause(cluster.followers())
        trial.rate(trial.options.rate + 30_000, 10)
        trial.hold(1)
        trial.rate()
        trial.hold_in_silence(2.5)
