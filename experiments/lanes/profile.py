#!/usr/bin/env python3
"""profile.py COLLAPSED PATTERN PERCENT: the tree below the first frame that matches, from async-profiler, in few characters."""

import re
import sys

PLAIN = re.compile(r"Lambda|^0x|Unsafe|Words\.|Column\.|Cursor\.|Rows\.|Math\.|Bytes\.")
Tree = dict[str, tuple[list[int], "Tree"]]


def show(tree: Tree, least: float, total: int) -> str:
    parts = []
    for name, (count, below) in sorted(tree.items(), key=lambda entry: -entry[1][0][0]):
        if 100 * count[0] / total >= least:
            inner = show(below, least, total)
            is_passage = any(child[0] > 0.93 * count[0] for child, _ in below.values())
            parts.append(inner if is_passage and inner else f"{name} {100 * count[0] / total:.1f}" + (f"({inner})" if inner else ""))
    return ", ".join(parts)


def main(path: str, pattern: str, percent: str) -> None:
    tree: Tree = {}
    total = 0
    with open(path) as lines:
        for line in lines:
            stack, samples = line.rsplit(" ", 1)
            frames = [frame.split("/")[-1] for frame in stack.split(";")]
            first = next((place for place, frame in enumerate(frames) if re.search(pattern, frame)), None)
            if first is not None:
                total += int(samples)
                level = tree
                for frame in frames[first + 1 :]:
                    if not PLAIN.search(frame) and not re.match(r"Lanes\.|Batch\.advance|Stages\.(play|handOver)", frame):
                        count, level = level.setdefault(frame.split(".")[-1], ([0], {}))
                        count[0] += int(samples)
    print(total, show(tree, float(percent), total))


main(*sys.argv[1:])
