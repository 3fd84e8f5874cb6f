#!/usr/bin/env python3
"""Thousands of clients through one process on eight processors. See README.md."""
from concurrent.futures import ThreadPoolExecutor
from venue import *

SCENES = [(mode, int(clients), [int(rate) for rate in rates], server)
          for scene, _, server in (word.partition("@") for word in sys.argv[1:] if "=" not in word) for mode, clients, *rates in [scene.split(":")]]
SECONDS, WARM = (int(OPTIONS.get(name, usual)) for name, usual in (("seconds", 5), ("warm", 10)))
LOADS = len(LOAD)


def connect(venue, mode, ports, subject, clients, **options):
    each, before, began = clients // LOADS, venue.times(), time.time()
    with ThreadPoolExecutor(LOADS) as threads:
        loads = list(threads.map(lambda n: Load(venue, mode, ports, links=each, first=n * each, tls=1, **options), range(LOADS)))
    seconds, ready = time.time() - began, sum(load.connected["open"] for load in loads)
    say(f"{mode} {ready}/{clients} in at {ready / seconds:.0f}/s {spent(venue.times() - before, subject) * 1e6 / max(1, ready):.0f} us", errors(load.connected for load in loads))
    return loads


def spent(used, subject):
    """Processor seconds, without the compilers'."""
    return sum(seconds if isinstance(name, str) else -seconds * ("CompilerThre" in name[1]) for name, seconds in used.items() if (name if isinstance(name, str) else name[0]).startswith(subject))


def errors(reports):
    found = collections.Counter()
    for report in reports:
        found.update({text[:80]: count for text, count in report["errors"].items()})
    return dict(found.most_common(1)) or ""


def offer(loads, rate):
    for load in loads:
        load.tell(f"rate {rate // LOADS if rate > 0 else rate}")


def profile(venue, subject, *words):
    pid = venue.processes[subject].pid
    subprocess.run([Path(os.readlink(f"/proc/{pid}/exe")).with_name("jcmd"), str(pid), "JVMTI.agent_load", OPTIONS["profiler"], '"' + ",".join(words) + '"'], capture_output=True)


def measure(venue, title, subject, loads, others=()):
    time.sleep(1)
    if "profiler" in OPTIONS:
        profile(venue, OPTIONS.get("of", subject), "start", "threads", "event=cpu", "interval=2ms")
    for load in (*loads, *others):
        load.tell("reset")
    before, began = venue.times(loads), time.time()
    time.sleep(SECONDS)
    reports, beside = [load.report() for load in loads], [load.report() for load in others]
    used, seconds = venue.times(loads) - before, time.time() - began
    rate = sum(report["rate"] for report in reports)
    each = 1e6 / seconds / max(1, rate)
    say(f" {title.split()[1]}: {rate}/s p50 {max(report['p50'] for report in reports):.0f} p99 {max(report['p99'] for report in reports):.0f} ms {spent(used, subject) * each:.0f} us"
        f" desks {spent(used, 'frontend') * each:.0f} us {sum(report['open'] for report in reports)} open {megabytes(venue.processes[subject].pid)} MB", errors(reports + beside))
    if "profiler" in OPTIONS:
        profile(venue, OPTIONS.get("of", subject), "stop", "threads", "collapsed", f"file={OPTIONS['stacks']}/{title.replace(' ', '-')}.collapsed")
    if "threads" in OPTIONS and sum(report["open"] for report in reports) >= int(OPTIONS["threads"]):
        kinds = collections.Counter()
        for name, each in used.items():
            if isinstance(name, str) or name[0] == subject:
                kinds[re.sub(r"[-#\d]+$", "", name if isinstance(name, str) else ":" + name[1].split("/")[-1][:9])] += each / seconds
        say("   ", " ".join(f"{kind} {each:.1f}" for kind, each in kinds.most_common(6)))


def run(venue, mode, subject, loads, senders, rates):
    """The first rate only warms up."""
    offer(senders, rates[0])
    time.sleep(WARM)
    for rate in rates[1:]:
        offer(senders, rate)
        measure(venue, f"{mode} {rate if rate > 0 else 'most'}", subject, loads, senders if senders is not loads else ())
    for load in {*loads, *senders}:
        load.close()


def start_fix(venue):
    """The first front end moves to the measured processors. It has the desks of half the sessions too."""
    toml = venue.directory / "cluster.toml"
    venue.kill("web", "frontend-1")
    before = toml.read_text()
    assert "[settings]\n" in before
    toml.write_text(before.replace("[settings]\n", "[settings]\n" + OPTIONS.get("set", "") + "\n"))
    os.sched_setaffinity(0, SUBJECT)
    venue.start("frontend-1")
    os.sched_setaffinity(0, CPUS)
    venue.ready(but_for_history=True)
    venue.processes["fix"] = venue.processes.pop("frontend-1")


# A FIX session that resets its numbers is sent its last reports again, which the load would take for answers.
assert sum(mode == "fix" for mode, *_ in SCENES) <= 1, "a run has at most one scene of FIX"
with Venue(max(clients for _, clients, *_ in SCENES), tls=True) as venue:
    for mode, clients, rates, server in SCENES:
        subject = "fix" if mode == "fix" else "web"
        if server:
            say(server)
            OPTIONS["web"] = server
        if server or subject not in venue.processes:
            start_fix(venue) if mode == "fix" else venue.web(https=True)
        if mode == "fix":
            senders = loads = connect(venue, mode, venue.ports["clearing"][:1], subject, clients, window=8)
        elif mode == "private":
            loads = connect(venue, mode, [WEB], subject, clients, topics=",".join(f'"{each}"' for each in OPTIONS.get("topics", "order,execution").split(",")))
            senders = [Load(venue, "binary", venue.ports["orders"], links=clients // LOADS, first=n * (clients // LOADS), tagged=1, tls=1) for n in range(LOADS)]
        elif mode == "public":
            loads = connect(venue, mode, [WEB], subject, clients, books=400, each=OPTIONS.get("each", 10))
            senders = [Load(venue, "binary", venue.ports["orders"], links=12, first=n * 12, window=256, tls=1) for n in range(LOADS)]
        else:
            senders = loads = connect(venue, mode, [WEB], subject, clients, window=1)
        run(venue, mode, subject, loads, senders, rates)
