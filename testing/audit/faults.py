"""The faults, in acts, for the spread layout. Those of one act overlap; between acts every node must become ready again by itself."""

import contextlib
import os
import time

from cluster import await_that

FAULT_SECONDS = 2.5  # Longer than the promised wait, so that sitting a fault out does not pass.


class Faults:
    def __init__(self, cluster, activate, rush, evidence):
        self.cluster, self.activate, self.rush, self.evidence = cluster, activate, rush, evidence
        self.note, self.named, self.commands = cluster.recorder.note, cluster.named, []
        self.with_front_ends = cluster.with_front_ends

    def acts(self):
        return (self.copy_disks, self.kill, self.freeze, self.switch_rules, self.wipe, self.corrupt, self.stale_disks,
                self.roll_back, self.lose_the_sequencers, self.lose_the_witnesses, self.kill_everything)

    def run(self):
        for act in self.acts():
            print(f"  {time.strftime('%T')} {act.__name__.replace('_', ' ')}", flush=True)
            self.note("act", name=act.__name__, load=os.getloadavg()[0] / os.cpu_count())
            act()
            self.cluster.await_ready()
            self.ask_hashes()
            time.sleep(1)
        for command in self.commands:
            command.wait()

    def ask_hashes(self, *options):
        self.commands.append(self.cluster.command(self.evidence / f"hashes-{len(self.commands):02}.txt", "hashes", *options))

    def copy_disks(self):
        time.sleep(3)
        self.stale_sequencer = self.cluster.followers()[0]
        for node in [self.stale_sequencer, *self.named("relay-1 snapshotter-2")]:
            node.copy_disk()

    def kill(self):
        with frozen(self.with_front_ends("marketdata-1 risk-1 snapshotter-1")):
            with dead([self.cluster.leader(), *self.with_front_ends("gateway-1 dropcopy-1 matching-2 relay-2")]):
                time.sleep(FAULT_SECONDS)

    def freeze(self):
        cut_off = self.with_front_ends("relay-1 marketdata-2 risk-2")
        with self.found_out(self.named("matching-1"), "corrupt"), isolated(cut_off):
            with frozen([self.cluster.leader(), *self.with_front_ends("gateway-2 dropcopy-2")]):
                time.sleep(FAULT_SECONDS)

    def switch_rules(self):
        with self.found_out(self.named("matching-2"), "switch_offset", "by=1"), frozen(self.named("relay-2")):
            with isolated([self.cluster.leader(), *self.with_front_ends("gateway-3 dropcopy-1 snapshotter-1")]):
                self.ask_hashes("--at", self.activate(2))
                time.sleep(FAULT_SECONDS)

    def wipe(self):
        others = self.with_front_ends("relay-2 matching-3 gateway-1 marketdata-1 dropcopy-2 risk-2 snapshotter-1")
        with dead([self.cluster.leader(), *others]) as nodes:
            for node in nodes:
                node.wipe()

    def lead_with_another_than(self, dies_next):
        """So that the relays then depend on a sequencer which they have had to pass over."""
        self.cluster.give_the_lead_to(next(node for node in self.cluster.of("sequencer") if node is not dies_next))

    def corrupt(self):
        self.lead_with_another_than(self.stale_sequencer)
        wild = self.cluster.followers()[0]
        wild.fault("clock", "offset_s=3600")
        others = self.named("gateway-2 marketdata-2 dropcopy-1 risk-1 snapshotter-2")
        with isolated(self.named("matching-3")), self.found_out([self.cluster.leader(), *others], "corrupt"):
            time.sleep(FAULT_SECONDS)
        wild.fault("clock", "offset_s=0")

    def stale_disks(self):
        self.cluster.give_the_lead_to(self.stale_sequencer)
        with frozen(self.named("matching-1")), dead([self.stale_sequencer, *self.named("relay-1 snapshotter-2")]) as nodes:
            for node in nodes:
                node.restore_old_disk()
            time.sleep(1)

    def roll_back(self):
        with self.found_out(self.named("gateway-1 marketdata-1"), "switch_offset", "by=-1"):
            with dead([self.cluster.leader(), *self.named("matching-1")]):
                self.ask_hashes("--at", self.activate(1))

    def lose_the_sequencers(self):
        self.freeze_a_majority(self.cluster.followers(), "sequencers")

    def lose_the_witnesses(self):
        self.freeze_a_majority(self.named("matching-2 matching-3"), "witnesses")

    def freeze_a_majority(self, nodes, name):
        with self.outage(), frozen(nodes):
            since = time.time_ns()
            time.sleep(FAULT_SECONDS)
            self.note("no_majority", of=name, since=since)

    def kill_everything(self):
        self.kill_everything_and_damage("snapshotter-1")

    def kill_everything_and_damage(self, snapshotter):
        with self.outage():
            with dead(list(self.cluster.nodes.values())):
                self.stale_sequencer.restore_old_disk()
                self.cluster.nodes["relay-2"].scribble("stream/*")
                self.cluster.nodes[snapshotter].scribble("snapshots/*")
            self.recover()

    def recover(self):
        since = time.time_ns()
        self.cluster.await_ready()
        self.note("recovery", since=since)

    @contextlib.contextmanager
    def outage(self):
        """With no majority there is no outcome, so the two seconds count from its end."""
        since = time.time_ns()
        yield
        self.note("outage", since=since)

    @contextlib.contextmanager
    def found_out(self, nodes, fault, query=""):
        since_millis = time.time() * 1000 - 1
        for node in nodes:
            node.fault(fault, query)
        yield
        await_that("a fence", lambda: [
            node.name for node in nodes
            if not any(fence["at_ms"] >= since_millis for fence in node.status().get("fences", []))])


def for_a_while(do, undo):
    @contextlib.contextmanager
    def fault(nodes):
        for node in nodes:
            do(node)
        yield nodes
        for node in nodes:
            undo(node)

    return fault


dead = for_a_while(lambda node: node.kill(), lambda node: node.start())
frozen = for_a_while(lambda node: node.pause(), lambda node: node.resume())
isolated = for_a_while(lambda node: node.fault("isolate", "on=true"), lambda node: node.fault("isolate", "on=false"))
