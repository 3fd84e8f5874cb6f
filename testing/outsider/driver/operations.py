"""What operators do while the venue trades, with faults in the middle of it. Whatever a command says is held against what then happens."""

import re
import signal
import threading
import time

from acts import act, roll_to, run_wild
from cluster import await_that


class Meanwhile(threading.Thread):
    """Runs a function while the act goes on."""

    def __init__(self, function):
        super().__init__(daemon=True)
        self.function, self.value = function, None
        self.start()

    def run(self):
        self.value = self.function()

    def result(self):
        self.join()
        return self.value


def command(trial, *words):
    trial.say("meridian", *words)
    done = trial.cluster.command(*words)
    trial.say("meridian", words[0], "exits", done.returncode, repr(done.stdout[-400:]))
    return done


def insist(trial, *words):
    """A command may fail while a fault lasts. Once all is mended, trying again must be enough."""
    await_that(" ".join(map(str, words)), lambda: (done := command(trial, *words)).returncode and done.stdout, 60)


def reopen_after_a_loss(trial):
    """As docs/runbooks/lost-disks.md says. Nobody's access was changed in what was lost."""
    insist(trial, "confirm-access", "--changes-are-repeated")
    insist(trial, "resume", "--all")


def names(nodes):
    return ",".join(map(str, nodes))

# Members


def members(cluster):
    return [node for node in cluster("sequencer") if not node.outside]


def begin_change(cluster, wanted):
    """Those who are to join start afresh, as the documents say."""
    for node in wanted:
        if node.outside:
            cluster.kill([node])
            node.wipe()
            node.start()
            await_that(f"{node} to answer", lambda: "ready" not in node.status())
    for node in cluster("sequencer"):
        node.outside |= node not in wanted


def end_change(trial, wanted, said_done):
    cluster = trial.cluster
    if not said_done:
        insist(trial, "members", "--set", names(wanted))
    if set(found := cluster.leader().status().get("members", [])) != set(map(str, wanted)):
        trial.broken.append(("tool-wrong", f"members --set {names(wanted)} succeeded, and the members are {found}"))
    for node in wanted:
        node.outside = False


def next_members(trial, keep_leader):
    """Five become three. Three become five, or have one or two replaced."""
    cluster = trial.cluster
    leader, everybody = cluster.leader(), cluster("sequencer")
    if len(members(cluster)) == 3 and trial.random.random() < 0.5:
        return everybody
    while True:
        wanted = trial.random.sample(everybody, 3)
        if set(wanted) != set(members(cluster)) and (leader in wanted) == keep_leader:
            return wanted


def change_members(trial, fault=lambda leader: None, keep_leader=True, before=lambda: None):
    """The fault comes within a moment of the first change that any sequencer shows."""
    cluster = trial.cluster
    wanted, leader = next_members(trial, keep_leader), cluster.leader()
    earlier = leader.status().get("members")
    before()
    begin_change(cluster, wanted)
    changing = Meanwhile(lambda: command(trial, "members", "--set", names(wanted)))
    for _ in range(300):
        if not changing.is_alive() or leader.status().get("members") != earlier:
            break
        time.sleep(0.005)
    fault(leader)
    trial.say("the sequencers say", cluster.statuses(cluster("sequencer")))
    cluster.mend()
    end_change(trial, wanted, changing.result().returncode == 0)


@act("members")
def members_changed(trial, cluster, network):
    change_members(trial)
    change_members(trial, keep_leader=False)


@act("members")
def members_changed_as_the_leader_dies(trial, cluster, network):
    for keep_leader in True, False, True:
        change_members(trial, lambda leader: (cluster.kill([leader]), trial.hold()), keep_leader)
        cluster.await_ready()


@act("members")
def members_changed_as_the_leader_is_cut_off(trial, cluster, network):
    for keep_leader in True, False, True:
        change_members(trial, lambda leader: (network.part([leader], cluster()), trial.hold()), keep_leader)
        cluster.await_ready()


@act("members")
def members_changed_past_a_slow_disk(trial, cluster, network):
    """The change stays uncommitted at one member, there is an election, and then the old members are parted from the new."""
    def split(leader):
        network.part([leader], cluster())
        trial.hold(trial.random.choice([0.4, 0.8]))
        network.heal()
        trial.hold(1)
        leaving = [node for node in cluster("sequencer") if node.outside] + [slow]
        network.part(leaving, [node for node in cluster("sequencer") if node not in leaving])
        trial.hold()

    for keep_leader in True, False, True:
        slow = trial.random.choice(cluster.followers())
        with trial.window("outage"), trial.window("deaf"):
            change_members(trial, split, keep_leader, lambda: slow.post("fault/stall?ms=6000"))
            trial.recover()


@act("members")
def too_few_members_asked_for(trial, cluster, network):
    """Either the command refuses, or the venue trades on."""
    before = members(cluster)
    refused = command(trial, "members", "--set", cluster.leader()).returncode
    trial.hold()
    if not refused:
        end_change(trial, before, False)

# Witnesses


def witnesses(trial):
    listing = command(trial, "witness").stdout.partition("Witnesses:")[2]
    return [trial.cluster.nodes[name] for name in re.findall(r"matching-\w+", listing)]


def replace_witness(trial, fault, down=False):
    cluster, before = trial.cluster, witnesses(trial)
    leaving, joining = trial.random.choice(before), next(node for node in cluster("matching") if node not in before)
    if down:
        cluster.kill([leaving])
    changing = Meanwhile(lambda: command(trial, "witness", "--add", joining, "--remove", leaving))
    time.sleep(trial.random.uniform(0.5, 1.5))
    fault(leaving)
    failed = changing.result().returncode
    cluster.await_ready(cluster.mend())
    if failed:
        insist(trial, "witness", "--add", joining, "--remove", leaving)
    if set(after := witnesses(trial)) != set(before) - {leaving} | {joining}:
        trial.broken.append(("tool-wrong", f"{joining} was said to have replaced {leaving}, and the witnesses are {after}"))
    return after


@act("witnesses")
def witness_replaced_and_another_killed(trial, cluster, network):
    """If the newcomer did not count, this would be an outage."""
    after = replace_witness(trial, lambda leaving: None)
    cluster.pause([node for node in cluster("matching") if node not in after])
    cluster.kill([next(node for node in after if "gateway" in node.roles)])
    trial.hold()


@act("witnesses")
def dead_witness_replaced(trial, cluster, network):
    replace_witness(trial, lambda leaving: None, down=True)


@act("witnesses")
def witness_replaced_as_it_is_corrupted(trial, cluster, network):
    def corrupt(leaving):
        trial.damaged.add(leaving)
        leaving.post("fault/corrupt?seed=1")
        trial.hold(6)

    replace_witness(trial, corrupt)


@act("witnesses")
def witness_replaced_as_the_leader_dies(trial, cluster, network):
    replace_witness(trial, lambda leaving: cluster.kill([cluster.leader()]))


@act("witnesses")
def witness_paused_after_another_was_fenced(trial, cluster, network):
    """The sound one must keep its core, so the outage ends with the pause."""
    fenced, paused, _ = trial.random.sample(witnesses(trial), 3)
    trial.damaged.add(fenced)
    fenced.post("fault/corrupt?seed=1")
    await_that(f"{fenced} to be fenced", lambda: not re.search(r": (fence|diverged):", fenced.log.read_text()[-20_000:]), 15)
    cluster.kill([fenced])
    trial.hold()
    with trial.window("outage"):
        cluster.pause([paused])
        trial.hold(3)
        cluster.resume([paused])
    trial.hold()


@act()
def wild_with_changes(trial, cluster, network):
    wanted, before = next_members(trial, trial.random.random() < 0.5), witnesses(trial)
    swap = ["--add", next(node for node in cluster("matching") if node not in before), "--remove", trial.random.choice(before)]
    begin_change(cluster, wanted)
    over = threading.Event()

    def keep_trying(delay, *words):
        def attempts():
            while not over.wait(delay):
                if not command(trial, *words).returncode:
                    return True
        return Meanwhile(attempts)

    changing, swapping = keep_trying(trial.random.uniform(0.5, 4), "members", "--set", names(wanted)), keep_trying(trial.random.uniform(0.5, 4), "witness", *swap)
    with trial.window("outage"), trial.window("deaf"):
        run_wild(trial, cluster, network)
        over.set()
        end_change(trial, wanted, changing.result())
        if not swapping.result():
            insist(trial, "witness", *swap)
        trial.recover()

# Machines that are replaced, and come back


def replace_machine(trial, letter, meanwhile):
    """As docs/runbooks/replacing-a-machine.md says, except that the old machine had only frozen. Front ends keep their addresses."""
    cluster = trial.cluster
    nodes = [node for node in cluster.machine(letter) if not node.name.startswith(("orders", "feeds"))]
    cluster.pause(nodes)
    old_selves = cluster.move(nodes)
    insist(trial, "readdress", "--down", names(nodes))
    cluster.await_ready(cluster.mend())
    trial.hold(2)
    trial.twins.update(nodes)
    trial.say("the old machine wakes")
    cluster.resume(old_selves)
    trial.hold(10)
    meanwhile(nodes)
    trial.hold()
    cluster.kill(old_selves)


@act("twins")
def old_machine_comes_back(trial, cluster, network):
    replace_machine(trial, cluster.leader().name[-1], lambda nodes: None)


@act("twins")
def old_machine_comes_back_as_a_sequencer_dies(trial, cluster, network):
    """Every peer has the new address, so the replacement must count."""
    letter = trial.random.choice([node for node in cluster("sequencer") if node not in trial.twins]).name[-1]

    def kill_another(nodes):
        leader = cluster.leader()
        cluster.kill([leader if leader not in nodes else cluster.followers()[0]])

    replace_machine(trial, letter, kill_another)

# Tools that say whether a node can be spared


def stop_if_allowed(trial, node):
    if not command(trial, "ready-to-stop", node).returncode:
        trial.cluster.kill([node], signal.SIGTERM)


@act("tools")
def follower_stopped_beside_a_stuck_disk(trial, cluster, network):
    stuck, other, *_ = cluster.followers()
    stuck.post("fault/stall?ms=10000")
    trial.hold(2)
    stop_if_allowed(trial, other)
    trial.hold(8)


@act("tools")
def witness_stopped_beside_one_that_just_woke(trial, cluster, network):
    sleeper, other = trial.random.sample(cluster("matching"), 2)
    cluster.pause([sleeper])
    trial.hold(10)
    cluster.resume([sleeper])
    stop_if_allowed(trial, other)
    trial.hold()


@act("tools")
def all_front_ends_drained_at_once(trial, cluster, network):
    drains = {node: Meanwhile(lambda node=node: command(trial, "drain", node, "--timeout", 5)) for node in cluster("orders")}
    drained = [node for node, drain in drains.items() if not drain.result().returncode]
    cluster.kill(drained, signal.SIGTERM)
    trial.hold()
    cluster.await_ready(cluster.mend())
    for node in drained:
        command(trial, "await-ready", node)


@act("tools")
def leader_killed_once_a_long_absence_is_ready(trial, cluster, network):
    cluster.kill(cluster.followers()[:1])
    trial.hold(25)
    cluster.await_ready(cluster.mend())
    cluster.kill([cluster.leader()])
    trial.hold()

# The way back


@act()
def switch_asked_through_an_outage(trial, cluster, network):
    """With previous=1. After 6 s of silence no replica counts as live, and the front ends get their word in first."""
    with trial.outage():
        cluster.pause(cluster.followers() + cluster("matching", "risk"))
        trial.hold(6)
        cluster.resume(cluster("sequencer"))
        trial.hold(1.5)


def return_to_old_rules(trial):
    trial.tell("switching off")
    trial.tell("rules 1")
    if (saved := command(trial, "snapshot")).returncode:
        trial.broken.append(("roll", saved.stdout))


@act()
def roll_back(trial, cluster, network):
    """As the runbook says. Switches are asked for again at the end, and must be refused."""
    return_to_old_rules(trial)
    roll_to(trial, cluster, cluster.first_launcher)
    trial.tell("switching on")


@act()
def old_binary_misses_a_switch(trial, cluster, network):
    """With previous=1. One snapshotter is down on the old binary while the other replicas are upgraded and the rules go there and back."""
    absent = cluster.nodes["risk-b"]
    cluster.kill([absent])
    with trial.window("unserved"), trial.window("deaf"):
        for node in cluster("matching", "risk-a"):
            cluster.kill([node], signal.SIGTERM)
            node.launcher = cluster.launcher
            node.start()
            cluster.await_ready([node])
    trial.hold(6)
    return_to_old_rules(trial)

# Two faults among the sequencers


@act("sequencer-pairs")
def two_clocks_wrong(trial, cluster, network):
    for follower, days in zip(followers := cluster.followers(), (30, 400)):
        follower.post(f"fault/clock?offset_s={days * 86400}")
    trial.hold(2)
    for follower in followers:
        follower.post("fault/clock?offset_s=0")


@act("sequencer-pairs")
def election_beside_a_stuck_disk(trial, cluster, network):
    for stuck in 0, 1:
        leader = cluster.leader()
        cluster.followers()[stuck].post("fault/stall?ms=8000")
        with trial.window("outage"):
            network.part([leader], cluster())
            trial.hold(0.7)
            network.heal()
        trial.hold(8)
        cluster.await_ready()


@act("sequencer-pairs")
def restart_while_another_is_down(trial, cluster, network):
    """Two intact disks of three are a majority, so the outage ends when the restarted one has had time to start."""
    dead, restarted, *_ = cluster.followers()
    cluster.kill([dead])
    trial.hold(1)
    with trial.window("outage"):
        cluster.kill([restarted])
        restarted.start()
        await_that(f"{restarted} to answer", lambda: "ready" not in restarted.status())
        trial.hold(3)
    trial.hold()

# A falling market


def fall(trial, fault):
    trial.tell("fall")
    trial.hold(3)
    fault()
    trial.hold(7)
    trial.cluster.mend()
    trial.hold(10)


@act("fall")
def index_falls(trial, cluster, network):
    fall(trial, lambda: None)


@act("fall")
def index_falls_as_a_machine_dies(trial, cluster, network):
    fall(trial, lambda: cluster.kill(cluster.machine("a")))


@act("fall")
def index_falls_as_the_leader_pauses(trial, cluster, network):
    fall(trial, lambda: cluster.pause([cluster.leader(), cluster.nodes["risk-b"]]))


@act("safeguards")
def all_clocks_step_back(trial, cluster, network):
    """Venue time must go on at nearly its pace."""
    for offset in -8, 0:
        for node in cluster("sequencer"):
            node.post(f"fault/clock?offset_s={offset}")
        trial.hold(5)


@act("safeguards")
def snapshots_around_a_new_timeline(trial, cluster, network):
    """One witness loads the state from just before it, and another from just after."""
    command(trial, "snapshot")
    with trial.outage():
        cluster.kill(cluster("sequencer", "matching-a"))
    command(trial, "snapshot")
    cluster.kill(cluster("matching-b"))
