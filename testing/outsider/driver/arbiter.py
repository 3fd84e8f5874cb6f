"""One of three places fails, or a link between them, and no operator helps (docs/standby.md). These acts need standby=1 arbiter=1."""
# mypy: allow-untyped-decorators

from __future__ import annotations

from typing import Any

from acts import act, others
from network import CLIENTS, DRIVER
from sites import command

FAILOVER_SECONDS = 8  # With the usual two seconds after an outage, a site has ten to take over.


def places(cluster: Any) -> tuple[list[Any], list[Any], list[Any]]:
    """The site that trades, the one that stands by, and the arbiter."""
    west, arbiter = cluster("west"), cluster("arbiter")
    east = others(cluster, west + arbiter)
    return (west, east, arbiter) if cluster.leader() in west else (east, west, arbiter)


def await_the_other_site(trial: Any, standby: list[Any]) -> None:
    """The fault lasts beyond the failover, so that the other site is seen to keep every promise by itself."""
    with trial.window("outage"):
        trial.hold(FAILOVER_SECONDS)
    trial.hold(6)
    if not any(status.get("leader") for status in trial.cluster.statuses(standby).values()):
        trial.broken.append(("no-failover", "the other site does not lead"))


def expect_no_move(trial: Any, venue: list[Any]) -> None:
    trial.hold(6)
    if trial.cluster.leader() not in venue:
        trial.broken.append(("needless-move", "the venue has left a site that could trade"))


@act("site-lost")
def site_killed(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, _ = places(cluster)
    cluster.kill(venue)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_cut_off(trial: Any, cluster: Any, network: Any) -> None:
    """Clients still reach it, so whatever it confirmed would be in the record."""
    venue, standby, arbiter = places(cluster)
    network.part(venue, standby + arbiter)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_mute(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, arbiter = places(cluster)
    network.drop(venue, standby + arbiter)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_deaf(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, arbiter = places(cluster)
    network.drop(standby + arbiter, venue)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_vanishes(trial: Any, cluster: Any, network: Any) -> None:
    """As in a power cut, no connection is closed."""
    venue, standby, arbiter = places(cluster)
    network.drop([*standby, *arbiter, CLIENTS, DRIVER], venue)
    network.drop(venue, [*standby, *arbiter, CLIENTS])
    cluster.kill(venue)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_paused(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, _ = places(cluster)
    cluster.pause(venue)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_killed_while_only_the_arbiter_follows(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, _ = places(cluster)
    network.part(venue, standby)
    trial.hold(3)
    cluster.kill(venue)
    await_the_other_site(trial, standby)


@act("site-lost")
def site_killed_after_the_others_clocks_went_wrong(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, _ = places(cluster)
    wrong = [node for node in standby if "sequencer" in node.roles]
    for sequencer in wrong:
        sequencer.post("fault/clock?offset_s=3600")
    trial.hold(2)
    cluster.kill(venue)
    await_the_other_site(trial, standby)
    for sequencer in wrong:
        sequencer.post("fault/clock?offset_s=0")


@act("site-stays")
def arbiter_killed_and_wiped(trial: Any, cluster: Any, network: Any) -> None:
    venue, _, arbiter = places(cluster)
    cluster.kill(arbiter)
    arbiter[0].wipe()
    expect_no_move(trial, venue)


@act("site-stays")
def other_site_killed(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, _ = places(cluster)
    cluster.kill(standby)
    expect_no_move(trial, venue)


@act("site-stays")
def sites_parted(trial: Any, cluster: Any, network: Any) -> None:
    venue, standby, _ = places(cluster)
    network.part(venue, standby)
    expect_no_move(trial, venue)


@act("site-stays")
def site_parted_from_the_arbiter(trial: Any, cluster: Any, network: Any) -> None:
    venue, _, arbiter = places(cluster)
    network.part(venue, arbiter)
    expect_no_move(trial, venue)


@act("site-stays")
def only_the_leader_killed(trial: Any, cluster: Any, network: Any) -> None:
    venue, _, _ = places(cluster)
    cluster.kill([cluster.leader()])
    expect_no_move(trial, venue)


@act("site-stays")
def only_the_leader_paused(trial: Any, cluster: Any, network: Any) -> None:
    venue, _, _ = places(cluster)
    cluster.pause([cluster.leader()])
    expect_no_move(trial, venue)


@act("site-stays")
def both_other_places_paused(trial: Any, cluster: Any, network: Any) -> None:
    """Nothing can be stored outside the trading site, so nothing may be answered."""
    _, standby, arbiter = places(cluster)
    with trial.outage():
        cluster.pause(standby + arbiter)
        trial.hold_in_silence()


@act("site-stays")
def moved_by_plan(trial: Any, cluster: Any, network: Any) -> None:
    command(trial, "move", "east" if cluster.leader() in cluster("west") else "west")
    trial.hold(6)
