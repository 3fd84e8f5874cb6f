"""Many short rounds of random faults. They ask whether anything is lost or needs an operator, and judge no wait but that for recovery."""

import signal
import time

from acts import ACTS
from cluster import Stuck, await_that
from operations import Meanwhile, begin_change, command, end_change, members, names, next_members

ELECTION_SECONDS = 5


class Round:
    """One to four faults that overlap. Only one sequencer loses its disk, and the last copies of the state are left alone."""

    def __init__(self, trial):
        self.trial, self.cluster, self.random, self.done = trial, trial.cluster, trial.random, []
        self.may_lose_its_disk = self.random.choice(members(self.cluster))
        self.spared = []

    def some(self):
        cluster = self.cluster
        kind = self.random.choice([members(cluster)] * 3 + [cluster("relay"), cluster("matching"), cluster("risk"), cluster("orders"), cluster("feeds")])
        return self.random.sample(kind, self.random.choice([1, 1, 1, 1, 2, len(kind)]))

    def mortal(self, nodes):
        return [node for node in nodes if node not in self.spared]

    def kill(self):
        self.cluster.kill(victims := self.mortal(self.some()))
        return victims

    def pause(self):
        self.cluster.pause(victims := self.some())
        return victims

    def partition(self):
        network, victims, peers = self.trial.network, self.some(), self.some() + self.some()
        cut = self.random.choice([network.drop, network.part, network.bar])
        self.trial.say(cut.__name__, victims, peers)
        cut(victims, peers)
        return victims

    def power_cut(self):
        hosts = {node.host for node in self.some() if node.disk.image} or {self.random.choice(members(self.cluster)).host}
        hosts -= {node.host for node in self.spared}
        self.cluster.cut_power(victims := [node for node in self.cluster() if node.host in hosts])
        return victims

    def wipe(self):
        return self.wiped(self.mortal([self.random.choice([self.may_lose_its_disk] * 3 + self.cluster("relay-a", "matching-a", "risk-a"))]))

    def wiped(self, victims):
        self.cluster.kill(victims)
        for node in victims:
            if node.directory.exists():
                node.wipe()
        return victims

    def snapshotters_wiped(self):
        """Both, if nobody will ask for old output. The witnesses' memory is then all that holds the venue, so two keep it."""
        if self.trial.options.history:
            return self.wiped(self.cluster("risk-a"))
        self.spared = self.random.sample(self.cluster("matching"), 2)
        return self.wiped(self.cluster("risk"))

    def harm(self, fault):
        if victims := fault():
            self.done.append(f"{fault.__name__.replace('_', ' ')} {names(victims)}")
        time.sleep(self.random.choice([0.02, 0.1, 0.3, 0.7]))

    def faults(self):
        if self.random.random() < 0.15:
            self.harm(self.snapshotters_wiped)
        for _ in range(self.random.randint(1, 3)):
            self.harm(self.random.choice([self.kill, self.pause, self.partition, self.power_cut, self.power_cut, self.wipe]))
        time.sleep(self.random.choice([0, 0.3, 1.2]))

    def leader_dies(self, leader):
        """A majority of any set of members is left, so it must elect another."""
        self.cluster.kill([leader])
        self.done.append(f"kill the leader {leader}")
        sequencers = self.cluster("sequencer")
        try:
            await_that("a leader", lambda: not any(status.get("leader") for status in self.cluster.statuses(sequencers).values()), ELECTION_SECONDS)
        except Stuck:
            self.trial.broken.append(("no-leader", str(self.cluster.statuses(sequencers))))
            for node in sequencers:
                node.signal(signal.SIGQUIT)  # Its threads go to its log.

    def change_members(self):
        """The faults begin within a moment of the first change that the leader shows."""
        wanted, leader = next_members(self.trial, self.random.random() < 0.5), self.cluster.leader()
        earlier = leader.status().get("members")
        self.done.append(f"members {names(wanted)}")
        begin_change(self.cluster, wanted)
        changing = Meanwhile(lambda: command(self.trial, "members", "--set", names(wanted)))
        while changing.is_alive() and leader.status().get("members") == earlier:
            time.sleep(0.005)
        self.leader_dies(leader) if self.random.random() < 0.4 else self.faults()
        self.cluster.mend()
        end_change(self.trial, wanted, changing.result().returncode == 0)

    def trading_resumes(self):
        def certified():
            return min(status.get("certified", 0) for status in self.cluster.statuses(self.cluster("matching")).values())

        sequenced = max(status.get("sequence", 0) for status in self.cluster.statuses(members(self.cluster)).values())
        await_that("new records to be certified", lambda: certified() < sequenced + self.trial.options.rate // 4)

    def play(self):
        self.change_members() if self.random.random() < 0.15 else self.faults()
        self.cluster.mend()
        self.trial.recover()
        self.trading_resumes()


def play_round(trial):
    one, began, verdict = Round(trial), time.monotonic(), "did not recover"
    try:
        with trial.window("outage"), trial.window("deaf"), trial.act("round"):
            one.play()
        verdict = "recovered"
    finally:
        trial.remarks.append(f"round {len(trial.remarks) + 1}: {verdict} in {time.monotonic() - began:.0f} s: {'; '.join(one.done)}")
        trial.say(trial.remarks[-1])


play_round.groups = ()
ACTS["round"] = play_round
