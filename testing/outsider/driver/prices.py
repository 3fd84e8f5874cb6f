"""The third of three price feeds goes wrong while the index falls and nodes fail. These acts need price_feeds=3."""

from acts import act
from operations import fall


def fall_with_a_feed(trial, how, fault):
    trial.tell(f"feed {how}")
    fall(trial, fault)
    trial.tell("feed any")


@act("price-feeds")
def feed_halves_through_an_outage(trial, cluster, network):
    trial.tell("feed halved")
    trial.hold(2)
    for seconds in 2.5, 5:
        with trial.outage():
            cluster.pause(cluster.followers())
            trial.hold(seconds)
        trial.hold(4)
    trial.tell("feed any")


@act("price-feeds")
def feed_sticks_as_the_leader_dies(trial, cluster, network):
    fall_with_a_feed(trial, "stuck", lambda: cluster.kill([cluster.leader()]))


@act("price-feeds")
def feed_runs_ahead_as_a_front_end_dies(trial, cluster, network):
    fall_with_a_feed(trial, "ahead", lambda: cluster.kill([cluster.busiest_front_end()]))


@act("price-feeds")
def feed_is_late_as_the_leader_pauses(trial, cluster, network):
    fall_with_a_feed(trial, "late", lambda: cluster.pause([cluster.leader()]))


@act("price-feeds")
def feed_dies_with_a_risk_replica(trial, cluster, network):
    fall_with_a_feed(trial, "dead", lambda: cluster.kill([cluster.nodes["risk-a"]]))


@act("price-feeds")
def wrong_feed_is_heard_alone(trial, cluster, network):
    """The index must stand still. It times out meanwhile, so nobody can be liquidated."""
    with trial.window("deaf"):
        trial.tell("feed halved")
        trial.tell("sound-feeds off")
        trial.hold(15)
        trial.tell("sound-feeds on")
        trial.hold(2)
    trial.tell("feed any")


@act("safeguards")
def sound_feeds_fall_silent(trial, cluster, network):
    with trial.window("deaf"):
        trial.tell("sound-feeds off")
        trial.hold(9)
        trial.tell("sound-feeds on")
        trial.hold(2)


@act("safeguards")
def index_falls_without_a_risk_replica(trial, cluster, network):
    """After 6 s no position may open, and the core must liquidate by itself."""
    with trial.window("unserved"):
        with trial.window("deaf"):
            cluster.kill(cluster("risk"))
            trial.hold(7)
        with trial.window("riskless"):
            trial.tell("fall")
            trial.hold(10)
        trial.recover(cluster.mend())
