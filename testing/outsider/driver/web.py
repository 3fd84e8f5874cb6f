"""A server of the web API fails. These acts need annex=1 and web=1."""
# mypy: allow-untyped-decorators

import signal
from typing import Any

from acts import act


@act("web")
def web_server_killed_as_the_leader_pauses(trial: Any, cluster: Any, network: Any) -> None:
    """It dies with orders on their way, whose outcomes nobody hears."""
    cluster.pause([cluster.leader()])
    trial.hold(0.15)
    trial.annex.signal(server := trial.random.randrange(2), signal.SIGKILL)
    trial.hold(2)
    with trial.window(f"web-{server}"):
        trial.annex.start_servers(server)


@act("web")
def web_servers_paused_in_turn(trial: Any, cluster: Any, network: Any) -> None:
    """One wakes with copies that are still within their window. Most of the other's are not."""
    for server, seconds in enumerate([3, 8]):
        with trial.window(f"web-{server}"):
            trial.annex.signal(server, signal.SIGSTOP)
            trial.hold(seconds)
            trial.annex.signal(server, signal.SIGCONT)
        trial.hold(3)
