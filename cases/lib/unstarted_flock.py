"""A flock `f`, of the VMs `a` and `b`, at sites where QEMU can be made to fail at its start."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

from bios_disks import entry, flock_of, write_disks
from partitioned_sites import jobs_end
from sites_by_hand import Sites

QEMU = "qemu-system-x86_64"


def launch_at_east(sites: Sites) -> None:
    wrapper = sites.home / "bin" / QEMU
    wrapper.parent.mkdir()
    wrapper.write_text(
        f'#!/bin/sh\ncase "$*" in *launches*) [ -e {sites.home}/broken ] && exit 1;; esac\n'
        f'exec {shutil.which(QEMU)} "$@"\n'
    )
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{wrapper.parent}:{os.environ['PATH']}"
    sites.found_pair()
    write_disks(sites.home, 1)
    (sites.home / "f.toml").write_text(flock_of(entry("a", "root"), entry("b", "root")))
    sites.run("import", "f.toml", "east")
    sites.run("launch", "east:f")


@contextmanager
def qemu_fails(sites: Sites, is_broken: bool) -> Iterator[None]:
    if is_broken:
        (sites.home / "broken").touch()
    yield
    for site in "east", "west":
        jobs_end(sites, site)
    (sites.home / "broken").unlink(missing_ok=True)
