"""Trades on a real cluster through overlapping faults, and holds the record against each promise."""

import argparse
import gc
import shutil
import sys
import tempfile
import time
from pathlib import Path

from layouts import LAYOUTS
from trial import Trial
from verdict import judge


def main():
    parser = argparse.ArgumentParser(prog="python3 testing/audit", description=__doc__)
    parser.add_argument("--layout", choices=LAYOUTS, default="compact")
    parser.add_argument("--base-port", type=int, help="the first of the cluster's ports; default: free ones")
    parser.add_argument("--sessions", type=int, default=300)
    parser.add_argument("--rate", type=int, default=2000, help="requests a second")
    parser.add_argument("--seed", type=int, default=1, help="of the orders; timing is the machine's")
    parser.add_argument("--data", type=Path, help="a new directory for the evidence, which is then kept")
    parser.add_argument("--judge", type=Path, metavar="DIR", help="only judge the evidence of an earlier run")
    options = parser.parse_args()
    gc.disable()  # A collection over millions of messages would count as the venue's delay.
    started = time.monotonic()
    directory = options.judge or options.data or Path(tempfile.mkdtemp(prefix="meridian-audit-"))
    if not options.judge:
        directory.mkdir(parents=True, exist_ok=True)
        print(f"Evidence goes to {directory}", flush=True)
        Trial(directory.resolve(), options).run()
    passed = judge(directory)
    print(f"{'PASSED' if passed else 'FAILED'} in {time.monotonic() - started:.0f} s")
    if passed and not options.judge and not options.data:
        shutil.rmtree(directory)
    return 0 if passed else 1


sys.exit(main())
