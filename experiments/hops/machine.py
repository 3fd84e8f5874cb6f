"""What each machine of a traced run does. It needs only Python.

machine.py clock PORT SECONDS           on one machine: tells its time to whoever asks
machine.py follow HOST PORT SECONDS     on each: notes how its own clock differs from that one
machine.py pack FROM SECONDS FILE       on each, afterwards: saves the marks from that Unix time on
"""
import lzma
import socket
import struct
import sys
import time
from collections import defaultdict
from pathlib import Path

STAGES = Path("/dev/shm/stages")
PROBES = Path("/dev/shm/stages.clock")


def clock(port: int, seconds: float) -> None:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind(("", port))
    link.settimeout(1)
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            asked, sender = link.recvfrom(8)
            link.sendto(asked + struct.pack("q", time.monotonic_ns()), sender)
        except OSError:
            pass


def follow(host: str, port: int, seconds: float) -> None:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.connect((host, port))
    link.settimeout(0.5)
    end = time.monotonic() + seconds
    with PROBES.open("wb", buffering=0) as probes:
        while time.monotonic() < end:
            time.sleep(0.05)
            try:
                asked = struct.pack("q", time.monotonic_ns())
                link.send(asked)
                while not (answer := link.recv(16)).startswith(asked):
                    pass
                probes.write(answer + struct.pack("q", time.monotonic_ns()))
            except OSError:
                pass


def pack(unix_from: float, seconds: float, file: str) -> None:
    """Each line is a thread, a kind, and three columns of differences. Times are microseconds of the common clock."""
    begin = time.monotonic_ns() + (unix_from - time.time()) * 1e9
    end = begin + seconds * 1e9
    probes = struct.iter_unpack("3q", PROBES.read_bytes()) if PROBES.exists() else []
    trips = sorted((back - sent, told - (sent + back) // 2) for sent, told, back in probes if begin - 3e9 < sent < end + 3e9) or [(0, 0)]
    offset = sorted(offset for _, offset in trips[:9])[len(trips[:9]) // 2]
    with lzma.open(file, "wt") as out:
        print(*(trips[int(len(trips) * share)][0] // 1000 for share in (0, 0.5, 0.99)), file=out)
        for path in STAGES.iterdir():
            rows = defaultdict(list)
            with path.open("rb") as marks:
                for at, kind, a, b in struct.iter_unpack("4q", marks.read(path.stat().st_blocks * 512)):
                    if begin < at < end:
                        rows[kind].append(((at + offset) // 1000, a, b))
            for kind, own in rows.items():
                print(path.name, kind, *(now - before for column in zip(*own) for before, now in zip((0, *column), column)), file=out)


if sys.argv[1] == "clock":
    clock(int(sys.argv[2]), float(sys.argv[3]))
elif sys.argv[1] == "follow":
    follow(sys.argv[2], int(sys.argv[3]), float(sys.argv[4]))
else:
    pack(float(sys.argv[2]), float(sys.argv[3]), sys.argv[4])
