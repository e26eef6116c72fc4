"""Hooked hosts as in `hooked_hosts`, whose start hook fails for a VM while `VM.fails` or `HOST.fails` exists."""

from lost_hosts import found
from sites_by_hand import Sites


def hooks(s: Sites) -> dict[str, str]:
    """A start that is to fail makes `VM.tried`, and first waits for as long as `VM.hangs` exists."""
    guest = f"guest={s.home}/$host.$2.guest"
    start = f"""{guest}
if [ -e {s.home}/$2.fails -o -e {s.home}/$host.fails ]; then
  echo $host >> {s.home}/$2.tried
  while [ -e {s.home}/$2.hangs ]; do sleep 0.1; done
  echo "the hypervisor is not ready" >&2; exit 1
fi
[ ! -e $guest ] || exit 0
setsid sleep 900 < /dev/null > /dev/null 2>&1 &
echo $! > $guest"""
    stop = f"{guest}\n[ -e $guest ] || exit 0\nkill $(cat $guest); rm $guest"
    status = f"{guest}\n[ -e $guest ] && echo on || echo off"
    return {"start": start, "stop": stop, "status": status}


def found_failing(s: Sites, hosts: str) -> None:
    found(s, "a", hosts, **hooks(s))


def join_hooked(s: Sites, site: str, name: str) -> None:
    s.join(site, name, "host", start=False)
    settings = s.home / name / "node/node.toml"
    for kind, script in hooks(s).items():
        hook = s.home / name / kind
        hook.write_text(f"#!/bin/sh\nhost={name}\n{script}\n")
        hook.chmod(0o755)
        line = f'{kind}_hook = "{hook}"'
        settings.write_text(settings.read_text().replace("[host]", f"[host]\n{line}"))
    s.start(name)
