"""The history's node and its database fail, which no client may notice. These acts need sql=1."""
# mypy: allow-untyped-decorators

import signal
from typing import Any

from acts import act


@act("sql")
def history_killed(trial: Any, cluster: Any, network: Any) -> None:
    for _ in range(3):
        cluster.kill(cluster("history"))
        trial.hold(1)
        cluster.await_ready(cluster.mend())
        trial.hold(trial.random.uniform(0.1, 1))


@act("sql")
def database_killed(trial: Any, cluster: Any, network: Any) -> None:
    for _ in range(3):
        cluster.database.kill()
        trial.hold(1)
        cluster.database.start()
        trial.hold(trial.random.uniform(2, 5))


@act("sql")
def database_hangs_as_its_node_and_the_leader_die(trial: Any, cluster: Any, network: Any) -> None:
    """The dead node's last transaction may commit while its successor starts."""
    cluster.database.signal(signal.SIGSTOP)
    trial.hold()
    cluster.kill([*cluster("history"), cluster.leader()])
    cluster.mend()
    trial.hold()
    cluster.database.signal(signal.SIGCONT)


@act("sql")
def database_restored(trial: Any, cluster: Any, network: Any) -> None:
    cluster.database.back_up()
    trial.hold(8)
    cluster.database.kill()
    cluster.database.restore()
    cluster.database.start()
    trial.hold()
