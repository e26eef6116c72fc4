"""A stalled copy whose map is on one owner and a stand-in, and whose chunks nothing else refers to."""

import shutil
import signal

from one_page_copy import COPY, copy_a_part, freed_by_cycles, has_page, pair_and_probe
from verdict import need


def wait_until_down(s, *names):
    def behind():
        return {n["name"] for n in s.status("west")["nodes"] if n["catching_up"] or not n["up"]}

    need(lambda: behind() == set(names), 90, f"only {names} to be down")


def wipe(s, name):
    shutil.rmtree(s.home / name / "data")
    (s.home / name / "data").mkdir()


def begin_copy(s, late, late_options=(), command=COPY):
    """Returns the owner and the stand-in. The `late` nodes are left paused."""
    # Each is in the rack of its first letter. a1 and a2 share no partition, so neither catches up from the other.
    pair = ["a1", "a2"]
    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link,host" if "move" in command else "catalog,link")
    s.seat_catalog_apart("west")
    for name in pair + late:
        s.join(
            "west",
            name,
            "storage",
            more=["--rack", name[0], *(late_options if name in late else ())],
        )
    s.settle("west")
    image = pair_and_probe(s)
    stand_in, owner = sorted(pair, key=lambda name: has_page(s, name))
    s.run("rm", "west:probe", "--yes")
    for _ in range(4):
        s.run("gc", "west")
    need(lambda: s.settle("west")["stored_bytes"] == 0, 10, "an empty site")
    s.load("west", "half", {"vm": image["vm"][: 2 << 20]})  # The copy finds these chunks there.
    s.settle("west")

    for name in late:
        s.signal(name, signal.SIGSTOP)
    s.stop("w"), s.start("w")  # So that no write waits in a socket of theirs.
    wait_until_down(s, *late)
    before = s.status("west")["stored_bytes"]
    copy_a_part(s, before, command)
    return owner, stand_in


def keeps_the_copy(s, down, fillers=()):
    """Collects while one node is down, and again once it is back and the `fillers` are deleted."""
    wait_until_down(s, down)
    s.run("rm", "west:half", "--yes")
    freed = freed_by_cycles(s)
    s.start(down)
    for filler in fillers:
        filler.unlink()
    s.settle("west")
    freed += sum(s.run("gc", "west")["bytes_freed"] for _ in range(3))
    need(lambda: not s.run("job", "ls", "west")["jobs"][0]["ended"], 10, "a job that is still open")
    # Three copies of the deleted disk's page and of its last chunk come to less.
    return freed < 400 << 10, f"cycles freed {freed} bytes"
