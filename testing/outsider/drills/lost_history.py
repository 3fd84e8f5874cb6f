"""FIX engines and subscribers go through a restart that loses nothing, and then through a restore that loses what they hold (promise 85).

    lost_history.py [sequencers]      restores only the sequencers' disks, while the other nodes run on

One set of readers comes back at once. Another stays away until the venue has used their numbers again."""

from __future__ import annotations

import shutil
import signal
import sys
import time

from readers import READERS, causes, follow, is_whole, lines, newest, open_sessions
from venue import Venue, drill, expect, within


def main(venue: Venue, only_sequencers: bool) -> None:
    venue.up("--traders")
    follow(venue, "prompt", open_sessions(venue, 30))
    away = follow(venue, "away", open_sessions(venue, 33))
    readers = [(group, reader) for group in ("prompt", "away") for reader in READERS]
    if not within(60, lambda: all(newest(venue, *reader) for reader in readers)):
        raise RuntimeError(f"some readers have had nothing: see {venue.work}")

    venue("down")
    shutil.copytree(venue.directory, venue.work / "backup", symlinks=True)
    venue.up("--traders")
    restarted = time.time()
    within(40, lambda: all(newest(venue, *reader) > restarted + 5 for reader in readers))
    for reader in readers:
        expect(is_whole(venue, *reader) and newest(venue, *reader) > restarted and not causes(venue, *reader), f"{reader} has no gap after a restart")

    away.send_signal(signal.SIGSTOP)
    if only_sequencers:
        venue.kill("sequencer")
        time.sleep(2)
    else:
        venue("down")
    lost = time.time()
    for directory in venue.directory.glob("sequencer-*") if only_sequencers else [venue.directory]:
        shutil.rmtree(directory)
        shutil.copytree(venue.work / "backup" / directory.relative_to(venue.directory), directory, symlinks=True)
    if only_sequencers:
        give_up_records(venue)
    venue.up()
    venue("confirm-access", "--changes-are-repeated")
    venue("resume", "--all")
    venue.up("--traders")
    time.sleep(3 * (lost - restarted))
    away.send_signal(signal.SIGCONT)
    time.sleep(20)
    for reader in readers:
        expect(newest(venue, *reader) < lost, f"{reader} is given nothing after the loss")
        expect(causes(venue, *reader), f"{reader} is told the cause", (causes(venue, *reader) or lines(venue, *reader, "told"))[:1])


def give_up_records(venue: Venue) -> None:
    """As docs/runbooks/lost-disks.md says. Each 'up' starts the nodes that have halted, and is not waited for."""
    def is_mended() -> bool:
        venue.start("up", "./meridian", "up", "-c", venue.directory)
        time.sleep(5)
        statuses = venue.statuses()
        held = max((status.get("sequence", 0) for name, status in statuses.items() if name.startswith("relay")), default=0)
        for name, status in statuses.items():
            if name.startswith("sequencer") and "waiting for an operator" in str(status["not_ready"]):
                print(venue.attempt("override", name, "--reason", "a drill", "--accept-data-loss", "--give-up-to", str(held)).stdout, end="")
            if "given up" in str(status["not_ready"]) and name.startswith("history"):
                print(venue.attempt("rewind-history").stdout, end="")
        return venue.attempt("status").returncode == 0

    expect(within(120, is_mended), "the runbook brings the venue back", venue.attempt("status").stdout.splitlines()[-1])


if __name__ == "__main__":
    with drill() as made:
        main(made, "sequencers" in sys.argv)
