"""Starts the readers of Followers.java, and says what each has had."""

from __future__ import annotations

import re
import subprocess
from pathlib import Path

from venue import Venue

READERS = ["quickfixj", "quickfixj-789", "library-fix", "library-Orders", "library-Levels", "library-Conflated", "named", "nameless"]
CAUSE = re.compile("cannot resume: |HistoryLost|reason 8 |reason 6 oldest 0")
MAVEN = Path.home() / ".m2/repository/org"
JARS = [*MAVEN.glob("quickfixj/quickfixj-*/*/*.jar"), *MAVEN.glob("apache/mina/mina-core/*/*.jar")]


def open_sessions(venue: Venue, first_engine: int) -> dict[str, int]:
    """Gives each FIX engine a session of the example's firm. Subscribers share a trader's."""
    engines = dict(zip(READERS, range(first_engine, first_engine + 3)))
    for engine in engines.values():
        venue("open-clearing-session", engine, "--firm", 3)
    return dict.fromkeys(READERS, 11) | engines


def follow(venue: Venue, group: str, sessions: dict[str, int], release: Path = Path()) -> subprocess.Popen[bytes]:
    class_path = ":".join(map(str, [*JARS, release / "dist/latest/lib/*"]))
    return venue.start(group, "java", "--add-opens", "java.base/jdk.internal.misc=ALL-UNNAMED", "-cp", class_path, Path(__file__).with_name("Followers.java"),
                       *(",".join(venue.addresses[kind]) for kind in ("feeds", "clearing")),
                       *(f"{reader}={session}={venue.password(session)}" for reader, session in sessions.items()))


def lines(venue: Venue, group: str, reader: str, kind: str) -> list[str]:
    return re.findall(rf"^{reader} {kind} (.*)\n", (venue.work / group).read_text(), re.MULTILINE)


def newest(venue: Venue, group: str, reader: str) -> float:
    return max((int(line.split()[0]) / 1000 for line in lines(venue, group, reader, "data")), default=0)


def causes(venue: Venue, group: str, reader: str) -> list[str]:
    return list(filter(CAUSE.search, lines(venue, group, reader, "told")))


def is_whole(venue: Venue, group: str, reader: str) -> bool:
    numbers = [number for line in lines(venue, group, reader, "data") if (number := int(line.split()[1]))]
    return all(later == earlier + 1 for earlier, later in zip(numbers, numbers[1:]))
