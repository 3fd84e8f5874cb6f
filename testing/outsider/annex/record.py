"""The annex's record, and what has been found in it."""

from __future__ import annotations

import json
from collections import Counter, defaultdict
from pathlib import Path

from codec import Message
from market import SECOND

LIMIT = 2 * SECOND


class Record:
    def __init__(self, directory: Path, suffix: str = "annex") -> None:
        self.entries: dict[str, list[Message]] = defaultdict(list)
        for path in sorted(directory.glob(f"*.{suffix}")):
            for entry in map(json.loads, path.read_text().splitlines()):
                self.entries[entry["kind"]].append(entry)
        self.windows = [(kind, int(start), int(end), label.split(" [")[0])
                        for kind, start, end, label in (line.split(" ", 3) for line in (directory / "windows").read_text().splitlines())]
        self.options = dict(line.split("=", 1) for line in (directory / "options").read_text().splitlines())
        self.may_give_up_records = self.options.get("named_feeds") == "1"
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()

    def expect(self, holds: object, check: str, *evidence: object) -> None:
        if not holds:
            self.broken[check].append(" ".join(map(str, evidence)))

    def report(self, title: str) -> None:
        print(f"{title}:", ", ".join(f"{what} {count}" for what, count in sorted(self.counts.items())))
        for check, examples in self.broken.items():
            print(f"BROKEN {title}-{check} x{len(examples)}", *(example[:900] for example in examples[:3]), sep="\n    ")

    def where(self, nanos: int) -> str:
        return next((f'{(nanos - start) / SECOND:.1f} s into "{label}"' for kind, start, end, label in self.windows
                     if kind in ("act", "calm") and start <= nanos <= end), "")

    def touches(self, prefix: str, since: int, until: int) -> bool:
        return any(kind.startswith(prefix) and start <= until and since <= end for kind, start, end, _ in self.windows)

    def is_late(self, since: int, until: int, limit: float = LIMIT) -> bool:
        """The two seconds start again at the end of an outage. The warm-up is not timed."""
        if until - since <= limit or not self.where(since):
            return False
        for kind, start, end, _ in sorted(self.windows):
            if kind == "outage" and since + limit > start and since < end and until > start:
                since = end
        return until - since > limit
