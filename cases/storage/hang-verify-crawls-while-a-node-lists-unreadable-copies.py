"""`verify` does not wait for a sync for each chunk that one node of three cannot read.

Needs strace. It counts the syncs, since their time depends on the machine. In the control the node's reads work."""

import os
import subprocess

from read_errors import load_on
from sites_by_hand import main
from verdict import need

CHUNKS = 2000


def trial(s, control):
    store, trace = s.home / "s1/data/store", s.home / "calls"
    load_on(s, ["s1", "s2", "s3"], 1)
    s.load("east", "g", {"vm": b"".join(os.urandom(4096) + bytes(12288) for _ in range(CHUNKS))})
    need(lambda: s.run("verify", "east:g")["copies_min"] == 3, 90, "three copies")
    watch = ["strace", "-f", "-o", trace, "-e", "trace=pread64,fsync,fdatasync", "-y"]
    watch += [f"-P{file}" for file in (store / "unreadable", *(store / "packs").iterdir())]
    watch += [] if control else ["-e", "inject=pread64:error=EIO"]
    with subprocess.Popen(
        [*watch, f"-p{s.nodes['s1']['process'].pid}"], stderr=subprocess.PIPE
    ) as tracer:
        try:
            need(lambda: any(b"attached" in line for line in tracer.stderr), 0, "strace")
            is_whole, said = s.attempt("verify", "east:g", timeout=180)
        finally:
            s.stop("s1")
            tracer.stderr.read()
    calls = trace.read_text()
    failed, syncs = calls.count("INJECTED"), calls.count("/unreadable>")
    need(lambda: control or failed > 0, 0, "reads to fail")
    return (
        is_whole and syncs < CHUNKS / 4,
        f"{failed} failed reads, {syncs} syncs of their list: {said}",
    )


main(trial)
