"""A standby site fails, takes the venue over by plan, or is promoted (docs/standby.md). These acts need standby=1."""
# mypy: allow-untyped-decorators

from __future__ import annotations

import json
import re
from typing import Any

from acts import act, others
from network import CLIENTS, DRIVER

from cluster import Stuck


def command(trial: Any, *arguments: object) -> str:
    done = trial.cluster.command(*arguments)
    trial.say(*arguments, done.stdout)
    if done.returncode:
        raise Stuck(f"{arguments[0]}: {done.stdout}")
    return str(done.stdout)


@act("standby")
def standby_cut_off_and_killed(trial: Any, cluster: Any, network: Any) -> None:
    network.part(west := cluster("west"), [*others(cluster, west), CLIENTS])
    trial.hold(8)
    cluster.kill(west)


@act("standby")
def moved_west(trial: Any, cluster: Any, network: Any) -> None:
    command(trial, "move", "west")
    trial.hold(6)


@act("standby")
def moved_back_after_a_failover(trial: Any, cluster: Any, network: Any) -> None:
    cluster.kill([cluster.leader()])
    trial.hold(2)
    cluster.await_ready(cluster.mend())
    command(trial, "move", "east")
    trial.hold(6)


def promote(trial: Any, cluster: Any) -> None:
    """As docs/runbooks/losing-a-site.md says. History is lost, so the run must end here, and annex/promotion.py is its only judge."""
    east, began = others(cluster, cluster("west")), trial.now()
    fork = re.findall(r"up to (\d+) stands", command(trial, "promote", "west", "--reason", "a drill", "--old-site-is-stopped"))[0]
    (trial.record / "promotion").write_text(json.dumps({"at": began, "fork": int(fork)}))
    trial.hold(3)
    command(trial, "confirm-access", "--changes-are-repeated")
    # The annex's auctions run most of the time, and a book that the promotion caught in one cannot simply be resumed.
    for book in re.findall(r"(\S+) was not opened: its orders cross", cluster.command("resume", "--all").stdout):
        cluster.command("auction", book, "--seconds", 1)
    command(trial, "resume", "--all")
    trial.remarks.append(f"books were open {(trial.now() - began) / 1e9:.1f} s after 'promote' was given")
    trial.hold(10)
    for node in east:
        node.may_exit = True
    cluster.mend()
    for _ in range(2):
        trial.hold(5)
        cluster.await_ready()
    trial.remarks.append(command(trial, "lost", *(found for node in east for found in node.directory.glob("abandoned")), "--to", trial.record / "lost").strip())


@act()
def site_destroyed(trial: Any, cluster: Any, network: Any) -> None:
    """Its link to the standby fails first, so that some clients have heard of records that are lost, and some have not."""
    network.part(cluster("west"), east := others(cluster, cluster("west")))
    trial.hold(0.1)
    cluster.kill(east)
    trial.hold(6)
    promote(trial, cluster)


@act()
def site_cut_off_and_closed(trial: Any, cluster: Any, network: Any) -> None:
    """It is closed to clients but never stops, so it has a leader and sequences on. Later it is opened to the new site and to clients at once."""
    network.part(cluster("west"), east := others(cluster, cluster("west")))
    network.part([CLIENTS], east)
    network.drop([DRIVER], east)
    trial.hold(6)
    promote(trial, cluster)
