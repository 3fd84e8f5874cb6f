"""With audit=1: the venue's own account of a run, which annex/replay.py holds against the record. The whole stream must have been kept."""

import re
import subprocess
import sys
from pathlib import Path
from typing import Any

JUDGE = Path(__file__).parents[1] / "annex/replay.py"


def ask_the_venue(trial: Any) -> None:
    """While it still runs. A core that starts from nothing must reach the replicas' hash."""
    hashes = trial.cluster.command("hashes", "--replay")
    values = dict(re.findall(r"^(\S+|\(replayed here\)) +([0-9a-f]{16})\b", hashes.stdout, re.MULTILINE))
    if hashes.returncode or "(replayed here)" not in values or len(set(values.values())) != 1:
        trial.broken.append(("replay-hash", hashes.stdout))
    replay(trial, "replay.txt", "--from", "1", "--outputs")


def read_the_disks(trial: Any) -> None:
    """Once it has been killed."""
    for node in trial.cluster("sequencer"):
        replay(trial, f"{node}.disk", "--files", node.directory / "stream")


def replay(trial: Any, name: str, *arguments: object) -> None:
    replayed = trial.cluster.command("replay", *arguments)
    (trial.record / name).write_text(replayed.stdout)
    if replayed.returncode:
        trial.broken.append(("replay-failed", replayed.stdout[-300:]))


def judge(record: Path) -> str:
    return subprocess.run([sys.executable, "-B", JUDGE, record], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
