"""A switch that delays every frame, for a kernel without netem:  distance.py ROUND_TRIP_MS DEVICE...  It makes each device as a TAP."""

from __future__ import annotations

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x2, 0x1000
FRAMES_AT_A_TIME = 64


def tap(name: str) -> int:
    handle = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(handle, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP | IFF_NO_PI))
    return handle


def switch(one_way_seconds: float, ports: list[int]) -> None:
    port_of: dict[bytes, int] = {}
    on_their_way: deque[tuple[float, int, bytes]] = deque()
    while True:
        wait = max(0.0, on_their_way[0][0] - time.monotonic()) if on_their_way else None
        for port in select.select(ports, [], [], wait)[0]:
            for _ in range(FRAMES_AT_A_TIME):
                try:
                    frame = os.read(port, 65536)
                except BlockingIOError:
                    break
                port_of[frame[6:12]] = port
                targets = [port_of[frame[:6]]] if frame[:6] in port_of else ports
                on_their_way.extend((time.monotonic() + one_way_seconds, target, frame) for target in targets if target != port)
        while on_their_way and on_their_way[0][0] <= time.monotonic():
            os.write(*on_their_way.popleft()[1:])


if __name__ == "__main__":
    devices = [tap(name) for name in sys.argv[2:]]
    print(flush=True)
    sys.stdin.readline()  # A device takes no frame until it is up.
    switch(float(sys.argv[1]) / 2000, devices)
