"""The checks of what docs/front-ends.md promises: a replica's fault is not noticed, and a restart is quick."""

import statistics
from collections import defaultdict

ADDED_WAIT_NANOS = 50 * 10**6
FIRST_LOGIN_NANOS = 2 * 10**9


def round_trips(evidence):
    """
    Yields (made, wait) for every request, on whichever connection its outcome came. Only the client's own rests are left out of
    the wait: those from the end of one connection until it dials the next.
    """
    rests = defaultdict(list)
    for rest in evidence.noted("rested"):
        if rest["role"] == "orders":
            rests[rest["session"]].append(rest)
    for key, outcome in evidence.outcomes.items():
        made = evidence.intents[key].nanos
        rested = sum(max(0, min(rest["nanos"], outcome.nanos) - max(rest["since"], made)) for rest in rests[key[0]])
        yield made, outcome.nanos - made - rested


def worst_waits(evidence):
    """Returns the worst wait of a typical stretch without a fault, so that one bad stretch excuses nothing, and that for each fault of a replica."""
    trips = list(round_trips(evidence))

    def worst(note):
        return max((wait for made, wait in trips if note["since"] <= made <= note["nanos"]), default=0)

    return (statistics.median_low([worst(note) for note in evidence.noted("calm")] or [0]),
            {note["fault"]: worst(note) for note in evidence.noted("unnoticed")})


def a_replica_is_not_missed(evidence):
    calm, faults = worst_waits(evidence)
    for fault, wait in faults.items():
        if not 0 < wait < calm + ADDED_WAIT_NANOS:
            yield "delayed", f"the worst wait was {wait / 1e6:.0f} ms after {fault}, and {calm / 1e6:.0f} ms in the calm"
    for note in evidence.noted("unnoticed"):
        for lost in evidence.noted("closed_by_venue", "gave_up"):
            if note["since"] <= lost["nanos"] <= note["nanos"]:
                yield "disconnected", f"after {note['fault']}: {lost}"


def first_logins(evidence):
    """For each restarted front end, the time from the start of its process to the first login that it accepted."""
    return {note["node"]: min((connection.accepted - note["nanos"] for connection in evidence.connections
                               if connection.node == note["node"] and connection.accepted > note["nanos"]), default=10**12)
            for note in evidence.noted("restart")}


def a_front_end_starts_quickly(evidence):
    for node, nanos in first_logins(evidence).items():
        if nanos > FIRST_LOGIN_NANOS:
            yield "slow start", f"{node} took its first login after {nanos / 1e9:.2f} s"


PROMISES = {
    "Front ends hide a replica's fault": (a_replica_is_not_missed,),
    "A front end starts in two seconds": (a_front_end_starts_quickly,),
}
