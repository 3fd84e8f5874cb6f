"""Applies one scheduling setting after another to a running benchmark, on x86-64 Linux with 32 processors.

    settings.py 5 none zones slices idle fifo
"""
import ctypes
import os
import pathlib
import re
import struct
import sys
import time

SCHED_SETATTR = 314
ZONES = {"sequencing": range(0, 4), "path": range(4, 12), "desk": range(12, 18), "load": range(18, 25), "rest": range(25, 32)}
SLICE_NANOS = {"sequencing": 100_000, "load": 100_000, "path": 500_000, "desk": 500_000, "rest": 20_000_000}
OFF_PATH = ("risk", "snapshotter", "marketdata", "dropcopy")


def kind_of(role, name):
    if role in ("sequencer", "relay") and not re.search("Compiler|^Z|/bac", name):
        return "sequencing"
    if role in ("gateway", "matching") and re.search("/(r|cli)", name):
        return "desk" if "/cli" in name else "path"
    return "load" if name == "load" else "rest"


def threads():
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        found = re.search(r"Main\0node\0(\w+)-|(LoadProcess)", (process / "cmdline").read_text())
        for task in (process / "task").iterdir() if found else ():
            yield int(task.name), found.group(1), kind_of(found.group(1), (task / "comm").read_text().strip())


def apply(setting, thread, role, kind):
    policy, priority = os.SCHED_OTHER, 0
    if setting == "fifo" and kind == "sequencing":
        policy, priority = os.SCHED_FIFO, 1
    elif setting == "idle" and role in OFF_PATH:
        policy = os.SCHED_IDLE
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, 0, priority, SLICE_NANOS[kind] if setting == "slices" else 0, 0, 0)
    if ctypes.CDLL(None).syscall(SCHED_SETATTR, thread, attributes, 0) == 0:
        os.sched_setaffinity(thread, ZONES[kind] if setting == "zones" else range(32))


everybody = list(threads())
for setting in sys.argv[2:] + ["none"]:
    for member in everybody:
        apply(setting, *member)
    time.sleep(float(sys.argv[1]))
