"""Holds one front end's link to 25 Mbit/s, and reports how long its traders wait before they are sent to the other.

It needs root. The cluster runs in two network namespaces of its own, and nothing is left behind.
Usage: python3 testing/attack/slow_link.py [ORDERS_A_SECOND ...]
"""

import asyncio
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter, deque
from pathlib import Path

MERIDIAN = str(Path(__file__).parent.parent.parent / "meridian")
INNER, OUTER = "10.89.0.1", "10.89.0.2"
SPACES = {INNER: "meridian-inner", OUTER: "meridian-outer"}
SECONDS, BATCHES_A_SECOND = 6, 100


def within(address, *command):
    return ["ip", "netns", "exec", SPACES[address], *command]


def run(command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def narrow(on):
    for address in SPACES:
        limit = "add dev veth root tbf rate 25mbit burst 32kb latency 50ms" if on else "del dev veth root"
        run(within(address, "tc", "qdisc", *limit.split()))


async def trade(session, batch, waits, farewells):
    """Orders go by the clock. One that had no outcome when its connection ended is sent again at the next front end."""
    import venue
    import wire
    front_ends = deque((node["host"], node["port"] + 2) for node in venue.NODES if "orders" in node["roles"])
    due, start = deque(), time.monotonic()
    made = 0
    while due or time.monotonic() < start + SECONDS:
        try:
            reader, writer = await asyncio.open_connection(*front_ends[0])
            writer.write(venue.login(session))
            rest, next_id, sent = b"", None, 0
            while due or time.monotonic() < start + SECONDS:
                while made < min(SECONDS, time.monotonic() - start) * BATCHES_A_SECOND:
                    due.extend([start + made / BATCHES_A_SECOND] * batch)
                    made += 1
                if next_id:
                    ids = range(next_id, next_id + len(due) - sent)
                    writer.write(b"".join(venue.request(venue.bid(id, venue.QUIET_BOOK)) for id in ids))
                    next_id, sent = ids.stop, len(due)
                try:
                    data = await asyncio.wait_for(reader.read(1 << 18), 1 / BATCHES_A_SECOND)
                except TimeoutError:
                    continue
                if not data:
                    raise ConnectionError
                packets, rest = wire.split_soup(rest + data)
                for packet in packets:
                    if venue.template(packet) == wire.LoggedIn.template:
                        next_id = venue.field(packet, 24)
                    elif packet[:1] == b"S" and venue.field(packet, 16):
                        waits.append(time.monotonic() - due.popleft())
                        sent -= 1
                    elif packet.startswith(b"+cut_off"):
                        farewells.append((time.monotonic() - start - 1, packet[11:].decode()))
            writer.close()
        except OSError:
            front_ends.rotate()


async def measure(rate):
    import venue
    waits, farewells = [], []
    batch = max(1, rate // len(venue.RETURNING) // BATCHES_A_SECOND)
    traders = asyncio.gather(*(trade(session, batch, waits, farewells) for session in venue.RETURNING))
    await asyncio.sleep(1)
    await asyncio.to_thread(narrow, True)
    await traders
    narrow(False)
    waits.sort()
    print(f"{len(waits) // SECONDS:,} orders a second: median wait {waits[len(waits) // 2]:.3f} s, worst {waits[-1]:.3f} s;",
          f"{len(farewells)} sent away", *([f"after {min(farewells)[0]:.1f} to {max(farewells)[0]:.1f} s"] if farewells else []),
          dict(Counter(text for _, text in farewells)), flush=True)


def in_namespaces(directory):
    """`up` makes the cluster file and the example venue. The nodes are then started again at their new addresses."""
    run(within(INNER, MERIDIAN, "up"))
    run(within(INNER, MERIDIAN, "down"))
    file = directory / "cluster.toml"
    file.write_text(re.sub(f'(name = "frontend-1"\n.*\nhost = "){INNER}', rf"\g<1>{OUTER}", file.read_text().replace("127.0.0.1", INNER)))
    nodes = [subprocess.Popen(within(node["host"], MERIDIAN, "node", "--insecure", node["name"]), stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL, start_new_session=True)
             for node in tomllib.loads(file.read_text())["node"]]
    try:
        for name in ("frontend-1", "frontend-2"):
            run(within(INNER, MERIDIAN, "await-ready", name))
        subprocess.run(within(INNER, sys.executable, __file__, "--inside", *sys.argv[1:]), timeout=300)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


if sys.argv[1:2] == ["--inside"]:
    import venue
    venue.open_sessions()
    for rate in sys.argv[2:] or (4_000, 12_000, 24_000, 40_000):
        asyncio.run(measure(int(rate)))
        time.sleep(3)
else:
    try:
        for space in SPACES.values():
            run(["ip", "netns", "add", space])
        run(["ip", "-n", SPACES[INNER], "link", "add", "veth", "type", "veth", "peer", "veth", "netns", SPACES[OUTER]])
        for address, space in SPACES.items():
            for step in (f"address add {address}/24 dev veth", "link set veth up", "link set lo up"):
                run(["ip", "-n", space, *step.split()])
        with tempfile.TemporaryDirectory() as scratch:
            os.environ["MERIDIAN_CLUSTER"] = f"{scratch}/cluster"
            in_namespaces(Path(scratch) / "cluster")
    finally:
        for space in SPACES.values():
            subprocess.run(["ip", "netns", "delete", space])
