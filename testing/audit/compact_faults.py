"""The acts for the compact layout, where the three replicas that feed the front ends are also the witnesses."""

import contextlib
import time

from faults import FAULT_SECONDS, Faults, dead, frozen, isolated


class CompactFaults(Faults):
    def acts(self):
        return (self.copy_disks, self.kill_a_replica, self.freeze_a_replica, self.corrupt_a_replica,
                self.isolate_a_replica, self.restart_front_ends, self.freeze_front_ends, self.kill, self.freeze,
                self.switch_rules, self.wipe, self.corrupt, self.stale_disks, self.roll_back, self.kill_two_replicas,
                self.lose_the_sequencers, self.lose_the_witnesses, self.rush_without_sequencers, self.kill_everything)

    def copy_disks(self):
        time.sleep(3)
        self.stale_sequencer = self.cluster.followers()[0]
        for node in [self.stale_sequencer, *self.named("relay-1 risk-2")]:
            node.copy_disk()

    def kill_a_replica(self):
        with self.unnoticed("kill"), dead(self.named("matching-1")):
            time.sleep(FAULT_SECONDS)

    def freeze_a_replica(self):
        with self.unnoticed("pause"), frozen(self.named("matching-2")):
            time.sleep(FAULT_SECONDS)

    def corrupt_a_replica(self):
        with self.unnoticed("corrupt"), self.found_out(self.named("matching-3"), "corrupt"):
            time.sleep(FAULT_SECONDS)

    def isolate_a_replica(self):
        with self.unnoticed("isolate"), isolated(self.named("matching-1")):
            time.sleep(FAULT_SECONDS)

    def restart_front_ends(self):
        with dead(self.named("orders-1 feeds-1 clearing-1")) as nodes:
            time.sleep(FAULT_SECONDS)
            for node in nodes:
                node.did("restart")

    def freeze_front_ends(self):
        with frozen(self.named("orders-2 feeds-2 clearing-2")):
            time.sleep(FAULT_SECONDS)

    def kill(self):
        with frozen(self.named("feeds-1 risk-1")):
            with dead([self.cluster.leader(), *self.named("orders-1 clearing-1 matching-2 relay-2")]):
                time.sleep(FAULT_SECONDS)

    def freeze(self):
        with self.found_out(self.named("matching-1"), "corrupt"), isolated(self.named("relay-1 feeds-2 risk-2")):
            with frozen([self.cluster.leader(), *self.named("orders-2 clearing-2")]):
                time.sleep(FAULT_SECONDS)

    def switch_rules(self):
        with self.found_out(self.named("matching-2"), "switch_offset", "by=1"), frozen(self.named("relay-2")):
            with isolated([self.cluster.leader(), *self.named("orders-3 clearing-1 risk-1")]):
                self.ask_hashes("--at", self.activate(2))
                time.sleep(FAULT_SECONDS)

    def wipe(self):
        with dead([self.cluster.leader(), *self.named("relay-2 matching-3 orders-1 feeds-1 clearing-2 risk-1")]) as nodes:
            for node in nodes:
                node.wipe()

    def corrupt(self):
        self.lead_with_another_than(self.stale_sequencer)
        wild = self.cluster.followers()[0]
        wild.fault("clock", "offset_s=3600")
        with isolated(self.named("matching-3")), self.found_out([self.cluster.leader(), *self.named("risk-1")], "corrupt"):
            time.sleep(FAULT_SECONDS)
        wild.fault("clock", "offset_s=0")

    def stale_disks(self):
        self.cluster.give_the_lead_to(self.stale_sequencer)
        with frozen(self.named("matching-1")), dead([self.stale_sequencer, *self.named("relay-1 risk-2")]) as nodes:
            for node in nodes:
                node.restore_old_disk()
            time.sleep(1)

    def roll_back(self):
        with self.found_out(self.named("risk-1"), "switch_offset", "by=-1"):
            with dead([self.cluster.leader(), *self.named("matching-1")]):
                self.ask_hashes("--at", self.activate(1))

    def kill_two_replicas(self):
        """Some front ends lose both of theirs. They are also most of the witnesses."""
        with self.outage():
            with dead(self.named("matching-1 matching-2")):
                time.sleep(1)
            self.recover()

    def rush_without_sequencers(self):
        """More requests than the front ends have credits for wait for over a second, so some must be shed."""
        with self.outage(), frozen(self.cluster.followers()):
            since = time.time_ns()
            self.rush()
            time.sleep(FAULT_SECONDS)
            self.note("no_majority", of="sequencers", since=since)

    def kill_everything(self):
        self.kill_everything_and_damage("risk-1")

    @contextlib.contextmanager
    def unnoticed(self, fault):
        """A calm stretch to compare with, and then the fault and the replica's return, which no client may notice."""
        since = time.time_ns()
        time.sleep(FAULT_SECONDS)
        self.note("calm", since=since)
        since = time.time_ns()
        yield
        self.cluster.await_ready()
        self.note("unnoticed", fault=fault, since=since)
