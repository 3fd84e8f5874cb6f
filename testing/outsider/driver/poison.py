"""A core that throws on one order, and the way on with a mended binary (docs/runbooks/poisoned-record.md)."""
# mypy: allow-untyped-decorators

import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

from acts import act, roll_to

from cluster import await_that

SOURCE = Path("core/exchange/src/main/java/meridian/core/trading/OrderEntry.java")
FATAL_QUANTITY = 777


def faulty_build(sound: Path, work: Path) -> Path:
    home = work / "previous"
    if not home.exists():
        shutil.copytree(sound.parent, home)
        throw = rf'\g<0> if (\1.quantity() == {FATAL_QUANTITY}) throw new ArithmeticException("planted");'
        code, planted = re.subn(r"RejectReason onNewOrder\([^)]* (\w+)\) \{", throw, SOURCE.read_text())
        assert planted == 1
        (home / SOURCE.name).write_text(code)
        subprocess.run(["javac", "-proc:none", "-cp", "lib/*", "-d", "classes", SOURCE.name], cwd=home, check=True)
        subprocess.run(["jar", "uf", *home.glob("lib/meridian-core-*.jar"), "-C", home / "classes", "."], check=True)
    return home / "meridian"


def halt_and_mend(trial: Any, cluster: Any, also_killed: list[Any]) -> None:
    """A faulty binary cannot pass an earlier poisoned record, so a snapshot comes first."""
    replicas = cluster("matching", "publisher", "risk")
    cluster.command("snapshot").check_returncode()
    roll_to(trial, cluster, faulty_build(cluster.launcher, trial.work), replicas)
    with trial.outage():
        trial.tell(f"order {FATAL_QUANTITY}")
        await_that("every replica to halt", lambda: [node for node, status in cluster.statuses(replicas).items() if not status.get("halted_at")])
        trial.hold_in_silence(2)
        cluster.kill(replicas + also_killed)
        for node in replicas:
            node.launcher = cluster.launcher


@act("poison")
def poisoned_and_mended(trial: Any, cluster: Any, network: Any) -> None:
    halt_and_mend(trial, cluster, [])


@act("poison")
def poisoned_and_mended_as_others_die(trial: Any, cluster: Any, network: Any) -> None:
    halt_and_mend(trial, cluster, [cluster.leader(), cluster.busiest_front_end(), cluster.nodes["relay-a1"]])
