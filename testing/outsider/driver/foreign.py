"""Nodes are started on the disks of an earlier cluster of the same name, as from a wrong backup. These acts need foreign=1."""

from acts import act, machine_of
from network import shell


def give_foreign_disks(trial, nodes):
    trial.cluster.kill(nodes)
    trial.tainted.update(nodes)
    for node in nodes:
        node.wipe()
        shell(f"cp -a --sparse=always {node.foreign_copy} {node.directory}")
        if "relay" not in node.roles:
            (node.directory / "cluster").unlink()  # With it, the node would refuse to start, as a relay must.
        trial.say("foreign disk", node)


def empty(cluster, nodes):
    """The runbook has the operator do this. Replicas move such files aside by themselves."""
    cluster.kill(nodes)
    for node in nodes:
        node.wipe()


@act("foreign")
def follower_given_foreign_disk(trial, cluster, network):
    give_foreign_disks(trial, stranger := [trial.random.choice(cluster.followers())])
    cluster.mend()
    trial.hold(8)
    empty(cluster, stranger)


@act("foreign")
def foreign_disk_stands_for_election(trial, cluster, network):
    """The earlier cluster's term is the later one, and every sequencer starts again."""
    with trial.outage():
        cluster.kill(cluster("sequencer"))
        give_foreign_disks(trial, stranger := [trial.random.choice(cluster("sequencer"))])
        cluster.mend()
        cluster.await_ready([node for node in cluster("sequencer") if node not in stranger])
    trial.hold()
    empty(cluster, stranger)


@act("foreign")
def snapshotters_given_foreign_disks(trial, cluster, network):
    """Each witness then has to load what they offer."""
    for node in cluster("risk"):
        give_foreign_disks(trial, [node])
        cluster.await_ready(cluster.mend())
    for node in cluster("matching"):
        cluster.kill([node])
        node.wipe()
        cluster.await_ready(cluster.mend())


@act("foreign")
def machine_given_foreign_disks(trial, cluster, network):
    nodes = [node for node in machine_of(cluster, cluster.leader()) if not node.name.startswith(("orders", "feeds"))]
    give_foreign_disks(trial, nodes)
    cluster.mend()
    trial.hold(12)
    for relay in [node for node in nodes if "relay" in node.roles]:
        if relay.process.poll() not in (70, 78) or "another cluster's" not in relay.log.read_text().splitlines()[-1]:
            trial.broken.append(("not-stopped", f"{relay} did not halt on another cluster's stream, or did not say why"))
        cluster.kill([relay], restarting=False)
    empty(cluster, [node for node in nodes if node.name.startswith(("sequencer", "relay"))])


@act()
def two_witnesses_beside_foreign_relays(trial, cluster, network):
    """They could agree on the other history. The front ends for readers start again too, so they know no better. In the end the runbook has such witnesses restarted."""
    nodes = [node for letter in "bc" for node in cluster.machine(letter) if node.name.startswith(("relay", "matching"))]
    relays = [node for node in nodes if "relay" in node.roles]
    with trial.outage():
        give_foreign_disks(trial, nodes)
        cluster.kill(cluster("feeds", "orders-a"))
        cluster.mend()
        trial.hold(12)
        cluster.kill(nodes, restarting=False)
        empty(cluster, relays)
