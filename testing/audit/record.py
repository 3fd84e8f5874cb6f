"""Every byte that the clients sent and received, and everything that was done to the cluster, in one file."""

import itertools
import json
import struct
import time

EVENT = struct.Struct("<qBII")  # Wall time, kind, connection (for an intent, session), length.
OPENED, SENT, RECEIVED, INTENT, NOTE = range(5)


class Recorder:
    def __init__(self, path):
        self.file = open(path, "wb", buffering=1 << 20)
        self.connections = itertools.count(1)

    def add(self, kind, key, data):
        self.file.write(EVENT.pack(time.time_ns(), kind, key, len(data)) + data)  # One write, so any thread may.

    def opened(self, **facts):
        connection = next(self.connections)
        self.add(OPENED, connection, json.dumps(facts).encode())
        return connection

    def note(self, what, **facts):
        self.add(NOTE, 0, json.dumps({"what": what, **facts}).encode())


def events(path):
    data, at = path.read_bytes(), 0
    while at < len(data):
        nanos, kind, key, length = EVENT.unpack_from(data, at)
        at += EVENT.size + length
        yield nanos, kind, key, data[at - length:at]
