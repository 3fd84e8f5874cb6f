"""A restart of front ends is timed until each of their ports has accepted a login, and not only until they say that they are ready."""
# mypy: allow-untyped-decorators, allow-untyped-calls

from __future__ import annotations

import functools
import time
from typing import Any

from acts import act
from hostile import CLEARING, FEEDS, ORDERS, QUERIES, Attacker, fix_logon, login

from cluster import await_that


def refusal(visitor: Attacker, node: Any, port: tuple[str, int]) -> object:
    try:
        with visitor.dial(port, node=node) as wire:
            if port == CLEARING:
                wire.sendall(fix_logon(visitor.session, "outsider", "MERIDIAN-ORDERS", "141=Y|"))
                return b"\x0135=A\x01" not in (answer := wire.recv(4096)) and [answer]
            wire.sendall(login(visitor.session))
            return next(kind for kind, _ in visitor.packets(wire) if kind in b"AJ") == b"J" and "rejected"
    except OSError as error:
        return error


@act()
def front_ends_of_each_kind_killed(trial: Any, cluster: Any, network: Any) -> None:
    cluster.kill([orders := cluster.busiest_front_end(), feeds := trial.random.choice(cluster("feeds"))])
    trial.hold()
    started = time.monotonic()
    restarted = cluster.mend()
    for number, (node, port) in enumerate([(orders, ORDERS), (feeds, FEEDS), (feeds, QUERIES), (feeds, CLEARING)]):
        await_that(f"a login at {node}", functools.partial(refusal, Attacker(trial, 4 + number), node, port))
    cluster.await_ready(restarted)
    if (seconds := time.monotonic() - started) > 2:
        trial.broken.append(("slow-restart", f"front ends took {seconds:.1f} s to take logins again"))
