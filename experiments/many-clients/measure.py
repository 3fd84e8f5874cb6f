#!/usr/bin/env python3
"""Thousands of clients through one process on eight processors. See README.md."""
from concurrent.futures import ThreadPoolExecutor
from venue import *

CLIENTS, SECONDS, WARM = (int(OPTIONS.get(name, usual)) for name, usual in (("clients", 18000), ("seconds", 5), ("warm", 10)))
LOADS = 4


def connect(venue, mode, ports, subject, clients, **options):
    each, before, began = clients // LOADS, venue.times(), time.time()
    with ThreadPoolExecutor(LOADS) as threads:
        loads = list(threads.map(lambda n: Load(venue, mode, ports, links=each, first=n * each, tls=1, **options), range(LOADS)))
    seconds, ready = time.time() - began, sum(load.connected["open"] for load in loads)
    say(f"{mode}: {ready} of {clients} in, {ready / seconds:.0f}/s, {spent(venue.times() - before, subject) * 1e6 / max(1, ready):.0f} us each", errors(load.connected for load in loads))
    return loads


def spent(used, subject):
    """Processor seconds, without the compilers'."""
    return sum(seconds if isinstance(name, str) else -seconds * ("CompilerThre" in name[1]) for name, seconds in used.items() if (name if isinstance(name, str) else name[0]).startswith(subject))


def errors(reports):
    found = collections.Counter()
    for report in reports:
        found.update({text[:40]: count for text, count in report["errors"].items()})
    return dict(found.most_common(2)) or ""


def offer(loads, rate):
    for load in loads:
        load.tell(f"rate {rate // LOADS if rate > 0 else rate}")


def profile(venue, subject, *words):
    pid = venue.processes[subject].pid
    subprocess.run([Path(os.readlink(f"/proc/{pid}/exe")).with_name("jcmd"), str(pid), "JVMTI.agent_load", OPTIONS["profiler"], '"' + ",".join(words) + '"'], capture_output=True)


def measure(venue, title, subject, loads, others=()):
    time.sleep(1)
    if "profiler" in OPTIONS:
        profile(venue, OPTIONS.get("of", subject), "start", "event=cpu", "interval=2ms")
    for load in (*loads, *others):
        load.tell("reset")
    before, began = venue.times(loads), time.time()
    time.sleep(SECONDS)
    reports, beside = [load.report() for load in loads], [load.report() for load in others]
    used, seconds = venue.times(loads) - before, time.time() - began
    rate = sum(report["rate"] for report in reports)
    say(f"  {title}: {rate}/s, p50 {max(report['p50'] for report in reports)}, p99 {max(report['p99'] for report in reports)} ms, {spent(used, subject) / seconds * 1e6 / max(1, rate):.1f} us,"
        f" desks {spent(used, 'frontend') / seconds * 1e6 / max(1, rate):.1f} us, {sum(report['open'] for report in reports)} open, {megabytes(venue.processes[subject].pid)} MB", errors(reports + beside))
    if "profiler" in OPTIONS:
        profile(venue, OPTIONS.get("of", subject), "stop", "threads", "collapsed", f"file={OPTIONS['stacks']}/{title.replace(' ', '-')}.collapsed")
    if "threads" in OPTIONS:
        kinds = collections.Counter()
        for name, each in used.items():
            if isinstance(name, str) or name[0] == subject:
                kinds[re.sub(r"[-#\d]+$", "", name if isinstance(name, str) else ":" + name[1].split("/")[-1][:9])] += each / seconds
        say("   ", " ".join(f"{kind} {each:.1f}" for kind, each in kinds.most_common(10)))


def run(venue, mode, subject, loads, senders, rates):
    offer(senders, rates[0])
    time.sleep(WARM)
    for rate in rates:
        offer(senders, rate)
        measure(venue, f"{mode} {rate if rate > 0 else 'most'}", subject, loads, senders if senders is not loads else ())
    for load in {*loads, *senders}:
        load.close()


def rates(usual):
    return [int(each) for each in OPTIONS.get("rates", usual).split(",")]


modes = OPTIONS.get("modes", "trade,rest,private").split(",")
with Venue(CLIENTS, tls=modes == ["fix"]) as venue:
    if modes == ["fix"]:
        toml = venue.directory / "cluster.toml"
        toml.write_text(toml.read_text().replace("[settings]\n", "[settings]\n" + OPTIONS.get("set", "") + "\n"))
        venue.kill("frontend-1")
        os.sched_setaffinity(0, SUBJECT)
        venue.start("frontend-1")
        os.sched_setaffinity(0, CPUS)
        venue.ready(but_for_history=True)
        venue.processes["subject"] = venue.processes.pop("frontend-1")
        loads = connect(venue, "fix", venue.ports["clearing"][:1], "subject", CLIENTS, window=8)
        run(venue, "fix", "subject", loads, loads, rates("40000,150000,-1"))
    for mode in modes if modes != ["fix"] else ():
        if mode == modes[0] or mode == "private":
            venue.web(https=True)
        if mode == "private":
            loads = connect(venue, mode, [WEB], "web", CLIENTS, topics=",".join(f'"{each}"' for each in OPTIONS.get("topics", "order,execution").split(",")))
            senders = [Load(venue, "binary", venue.ports["orders"], links=CLIENTS // LOADS, first=n * CLIENTS // LOADS, tagged=1) for n in range(LOADS)]
            run(venue, mode, "web", loads, senders, rates("10000,40000"))
        else:
            loads = connect(venue, mode, [WEB], "web", CLIENTS, window=1)
            run(venue, mode, "web", loads, loads, rates("20000,100000,-1"))
