"""The processes fail that translate the web API, FIX and the back office into the binary protocol. These acts need annex=1, and web=1 or office=1."""
# mypy: allow-untyped-decorators

import itertools
import signal
from typing import Any

from acts import act
from network import CLIENTS


@act("translators")
def web_server_killed_as_the_leader_pauses(trial: Any, cluster: Any, network: Any) -> None:
    """It dies with orders on their way, whose outcomes nobody hears."""
    cluster.pause([cluster.leader()])
    trial.hold(0.15)
    trial.annex.signal(server := trial.random.randrange(2), signal.SIGKILL)
    trial.hold(2)
    with trial.window(f"web-{server}"):
        trial.annex.start_servers(server)


@act("translators")
def web_servers_paused_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """One wakes with copies that are still within their window. Most of the other's are not."""
    for server, seconds in enumerate([3, 8]):
        with trial.window(f"web-{server}"):
            trial.annex.signal(server, signal.SIGSTOP)
            trial.hold(seconds)
            trial.annex.signal(server, signal.SIGCONT)
        trial.hold(3)


@act("translators")
def clearing_deaf_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """It is too short for an engine to give up, so TCP delivers its orders seconds late."""
    for front_end in cluster("feeds"):
        network.drop([CLIENTS], [front_end])
        trial.hold(2.5)
        network.heal()
        trial.hold(4)


@act("translators")
def clearing_paused_and_killed_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    for front_end in cluster("feeds"):
        cluster.pause([front_end])
        trial.hold(2.5)
        cluster.mend()
        trial.hold(3)
        cluster.kill([front_end, cluster.leader()])
        cluster.await_ready(cluster.mend())
        trial.hold(2)


@act()
def clearing_cut_off_for_long(trial: Any, cluster: Any, network: Any) -> None:
    """Each engine comes back with about a thousand requests to resend."""
    with trial.window("unserved"):
        network.drop([CLIENTS], cluster("feeds"), "tcp dport 7405")
        trial.hold(45)
        network.heal()
        trial.hold(2)
    trial.hold(10)


@act()
def witnesses_stutter(trial: Any, cluster: Any, network: Any) -> None:
    """Each stall is long enough for orders to be shed, and too short for all of them to expire."""
    for _ in range(8):
        with trial.outage():
            cluster.pause(cluster("matching"))
            trial.hold(trial.random.uniform(1.2, 2.5))
        trial.hold(2)


@act("fix-orders")
def clearing_parted_from_desks_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """It takes orders that it cannot pass on, until it sends the engines away. The second time the way opens just before that."""
    for seconds, front_end in itertools.product([6, 3.7], cluster("feeds")):
        network.part([front_end], cluster("orders"))
        trial.hold(seconds)
        network.heal()
        trial.hold(3)


@act("fix-orders")
def clearing_parted_from_replicas_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """Its orders still execute, but it hears none of their reports."""
    for front_end in cluster("feeds"):
        network.part([front_end], cluster("matching", "risk"))
        trial.hold(5)
        network.heal()
        trial.hold(4)


@act("fix-orders")
def clearing_stopped_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """Engines go on sending while it logs them out."""
    for front_end in cluster("feeds") * 2:
        cluster.kill([front_end], signal.SIGTERM)
        cluster.await_ready(cluster.mend())
        trial.hold(2)


@act("offices")
def offices_killed_as_the_leader_pauses(trial: Any, cluster: Any, network: Any) -> None:
    """Each dies with changes on their way, of which some are half done."""
    for server in range(2):
        cluster.pause([cluster.leader()])
        trial.hold(0.15)
        trial.annex.offices.signal(server, signal.SIGKILL)
        trial.hold(2)
        cluster.mend()
        trial.annex.offices.start(server)
        cluster.await_ready()
        trial.hold(2)


@act("offices")
def offices_paused_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """Each wakes with copies of changes that the other has answered meanwhile."""
    for server, seconds in enumerate([4, 8]):
        trial.annex.offices.signal(server, signal.SIGSTOP)
        trial.hold(seconds)
        trial.annex.offices.signal(server, signal.SIGCONT)
        trial.hold(3)
