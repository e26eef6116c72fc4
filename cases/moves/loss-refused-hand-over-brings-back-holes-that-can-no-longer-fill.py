"""A salvaged flock whose hand-over is refused still fills, if its first source came back meanwhile.

West salvages a flock from east, and moves it on to north, which pauses at the hand-over. East returns, west fills its
snapshots, and both collect. North goes on, and refuses the flock since its host is in maintenance, so it starts again
at west. No catalog is restored. In the control east returns after the refusal."""

import signal

from held_hand_over import found_source
from partitioned_sites import ALL
from passed_on_holes import cap, collect, fills, salvage_without_pages, start_east
from salvaged import await_filling
from sites_by_hand import Sites, main
from verdict import SetUpFailed, need, until


def hand_over_to_paused_north(s: Sites) -> None:
    for _ in range(3):
        s.signal("north1", signal.SIGSTOP)
        (s.home / "off").touch()
        if until(lambda: s.run("show", "west:shop")["home"] == "north", 20):
            return
        (s.home / "off").unlink()
        (s.home / "asked").unlink()
        s.signal("north1", signal.SIGCONT)
        need((s.home / "asked").exists, 60, "another shutdown")
    raise SetUpFailed("gave up waiting for the hand-over")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def fill_from_east() -> int:
        start_east(s)
        cap(s, "east", "west", "off")
        await_filling(s, "west:shop")
        return collect(s, "west") + collect(s, "east")

    s.site("east", {"east1": ALL})
    s.site("north", {"north1": ALL})
    found_source(s, "west", "west1")
    for site in "east", "north":
        s.run("site", "pair", "west", site)
    images = salvage_without_pages(s)
    job = s.run("move", "west:shop", "north", "--detach")["job"]
    need((s.home / "asked").exists, 30, "the shutdown")
    s.run("node", "maintenance", "north", "north1", "on")
    hand_over_to_paused_north(s)
    freed = 0 if control else fill_from_east()
    s.signal("north1", signal.SIGCONT)
    need(lambda: s.run("job", "show", job)["state"] == "failed", 90, "the refusal")
    need(lambda: s.run("show", "west:shop")["state"] == "running", 60, "the flock to run at west")
    if control:
        fill_from_east()
    return fills(s, "west:shop", images, freed)


main(trial)
