#!/usr/bin/env python3
"""ledger.py ADDRESS

A PostgreSQL client that commits numbered rows one at a time, and connects again if it must. Each
second it prints how often it has connected, the longest wait between two commits since its last line,
and how many of the commits that it was told of are missing."""

import json
import os
import socket
import struct
import sys
import time


def answer(stream):
    """The first value of the last row, once the server is ready again."""
    value = None
    while True:
        kind, length = struct.unpack("!cI", stream.read(5))
        body = stream.read(length - 4)
        if kind == b"E":
            raise OSError(body)
        if kind == b"D":
            value = int(body[6:])
        if kind == b"Z":
            return value


def send(stream, kind, body):
    stream.write(kind + struct.pack("!I", len(body) + 4) + body)
    stream.flush()
    return answer(stream)


def query(stream, text):
    return send(stream, b"Q", text.encode() + b"\0")


me = f"ledger_{os.urandom(4).hex()}"
connections, confirmed, longest, last, printed = 0, 0, 0, None, 0
while True:
    try:
        connection = socket.create_connection((sys.argv[1], 5432), timeout=0.5)
        connection.settimeout(None)
        stream = connection.makefile("rwb")
        send(stream, b"", b"\0\3\0\0user\0postgres\0\0")
        query(stream, f"create table if not exists {me} (n int)")
        connections += 1
        while True:
            query(stream, f"insert into {me} values ({confirmed + 1})")
            confirmed, now = confirmed + 1, time.monotonic()
            longest, last = max(longest, now - (last or now)), now
            if now > printed + 1:
                kept = query(stream, f"select count(distinct n) from {me}")
                line = {"connections": connections, "gap_s": round(longest, 2), "lost": confirmed - kept}
                print(json.dumps(line | {"commits": confirmed}), flush=True)
                longest, printed = 0, now
            time.sleep(0.01)
    except (OSError, struct.error):
        time.sleep(0.05)
