"""Makes a node's reads of chosen files fail, with strace. Each failure is logged as INJECTED in NAME.trace."""

import os
import subprocess

from sites_by_hand import Sites


def _strace(sites: Sites, name: str, files, calls: str, error: str) -> list:
    paths = [word for file in files for word in ("-P", file)]
    fault = ["-e", f"trace={calls}", "-e", f"inject={calls}:error={error}"]
    return ["strace", "-f", "-qq", "-o", sites.home / f"{name}.trace", *paths, *fault]


def fail_pack_reads(sites: Sites, name: str, error: str) -> subprocess.Popen:
    """As when a shared array or its path is away for a moment. It lasts until the returned tracer ends."""
    packs = (sites.home / name / "data/store/packs").iterdir()
    pid = sites.nodes[name]["process"].pid
    return subprocess.Popen([*_strace(sites, name, packs, "pread64", error), "-p", str(pid)])


def start_failing(
    sites: Sites, name: str, file, calls: str, error: str, *flags: str, **options
) -> subprocess.Popen:
    """Starts a stopped node under strace with these further `flags`. The `options` are Popen's."""
    node = [sites.program, "node", "run", "--dir", sites.home / name / "node"]
    command = [*_strace(sites, name, [file], calls, error), *flags, *node]
    with sites.open_log(name) as log:
        return subprocess.Popen(command, stdout=log, stderr=log, **options)


def load_on(sites: Sites, stores: list[str], mib: int) -> bytes:
    """Founds east with these nodes, which only store, and imports east:f. Returns its image."""
    sites.found("east", "c", "catalog,link")
    for name in stores:
        sites.join("east", name, "storage")
    sites.settle("east")
    image = os.urandom(mib << 20)
    sites.load("east", "f", {"vm": image})
    sites.settle("east")
    return image
