#!/usr/bin/env python3
"""Prints the call tree of some threads from collapsed stacks, briefly: tree.py THREAD_PATTERN LEAST_PERCENT FILE..."""

import collections
import re
import sys
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Call:
    samples: int = 0
    callees: dict[str, "Call"] = field(default_factory=lambda: collections.defaultdict(Call))


def describe(call: Call, total: int, least_percent: float) -> str:
    """A method that spends nearly all its time in one callee is left out."""
    parts = []
    for name, callee in sorted(call.callees.items(), key=lambda item: -item[1].samples):
        if 100 * callee.samples / total >= least_percent:
            inner = describe(callee, total, least_percent)
            passes_on = inner and any(each.samples >= 0.88 * callee.samples for each in callee.callees.values())
            own = f"{name} {100 * callee.samples / total:.0f}"
            parts.append(inner if passes_on else f"{own}({inner})" if inner else own)
    return " ".join(parts)


def main() -> None:
    root = Call()
    for file in sys.argv[3:]:
        for line in Path(file).read_text().splitlines():
            stack, _, count = line.rpartition(" ")
            thread, *frames = stack.split(";")
            if re.search(sys.argv[1], thread):
                call = root
                call.samples += int(count)
                for frame in frames:
                    call = call.callees[re.sub(r"[$]+Lambda.*", "", frame)]
                    call.samples += int(count)
    print(f"{root.samples} samples: {describe(root, max(1, root.samples), float(sys.argv[2]))}")


if __name__ == "__main__":
    main()
