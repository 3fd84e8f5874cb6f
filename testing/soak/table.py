"""Prints what sample.py found, as one Markdown table for each measure. A star marks a process that has been restarted.

Usage: table.py OUT [EVERY_MINUTES]
"""

import json
import sys
from pathlib import Path

MEASURES = ["resident_mb", "anonymous_mb", "live_mb", "direct_mb", "threads", "descriptors", "disk_mb"]


def main(out: Path, every_minutes: int = 5) -> None:
    rows = [json.loads(line) for line in (out / "samples.jsonl").read_text().splitlines()]
    samples = {(row["name"], row["minute"]): row for row in rows}
    minutes = range(every_minutes, rows[-1]["minute"] + 1, every_minutes)
    for measure in MEASURES:
        print(f"\n| {measure}, at minute |", *(f"{minute} |" for minute in minutes))
        print("|---|" + "---|" * len(minutes))
        for name in sorted({row["name"] for row in rows if measure in row}):
            cells, pid = [], None
            for minute in minutes:
                row = samples.get((name, minute), {})
                if row.get(measure) is None:
                    cells.append("|")
                    continue
                cells.append(f"{row[measure]:g}{'' if pid in (None, row['pid']) else '*'} |")
                pid = row["pid"]
            print(f"| {name} |", *cells)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
