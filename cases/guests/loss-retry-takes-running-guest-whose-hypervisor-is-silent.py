"""Area: guests. A hypervisor's silence proves nothing, so a guest that may run is not taken from a host that is up.

The first host's hypervisor starts the guest, and then answers no hook, as libvirt does while it restarts. The guest
writes all the while. With `--control`, the site has no `--restart-after`."""

from concurrent.futures import ThreadPoolExecutor

from hooked_hosts import ending_guests, guests
from lost_hosts import AFTER_S, BLOCK, PATIENCE_S, block, found
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from verdict import need, until

WATCH_S = 25


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def write() -> None:
        disk.write(BLOCK, block(1))
        disk.flush()

    def is_fenced() -> bool:
        try:
            write()
        except (NbdError, OSError):
            return True
        return False

    head = f"guest={s.home}/$host.$2.guest; silent={s.home}/$host.silent"
    refuse = 'if [ -e $silent ]; then echo "cannot connect to the hypervisor" >&2; exit 1; fi'
    start = f"""{head}
{refuse}
[ ! -e $guest ] || exit 0
setsid sleep 900 < /dev/null > /dev/null 2>&1 &
echo $! > $guest
if mv {s.home}/falls-silent $silent 2> /dev/null; then
  echo "$3" > {s.home}/uri.new; mv {s.home}/uri.new {s.home}/uri
  until [ -e {s.home}/has-written ]; do sleep 0.1; done
fi
{refuse}"""
    stop = f"{head}\n{refuse}\n[ -e $guest ] || exit 0\nkill $(cat $guest); rm $guest"
    status = f"{head}\n{refuse}\n[ -e $guest ] && echo on || echo off"
    found(s, "a", "ab", start=start, stop=stop, status=status)
    if not control:
        s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    s.load("east", "shop", {"db": bytes(1 << 20)})
    (s.home / "falls-silent").touch()
    with ThreadPoolExecutor() as pool:
        launch = pool.submit(s.attempt, "launch", "east:shop", "--disks-only")
        need((s.home / "uri").exists, PATIENCE_S, "the guest's start")
        disk = Disk((s.home / "uri").read_text().strip())
        write()
        (s.home / "has-written").touch()
        print(launch.result())
    was_fenced = until(is_fenced, WATCH_S)
    if was_fenced:
        until(lambda: len(guests(s)) > 1, WATCH_S)
    saw = f"the running guest's disk was fenced: {bool(was_fenced)}; guests: {guests(s)}"
    return not was_fenced and len(guests(s)) == 1, saw


main(ending_guests(trial))
