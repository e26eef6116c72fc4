"""A site fills a flock's holes from what it has itself gathered for them.

West salvages a flock from east, and moves it on to north. East returns, west fills its snapshots, and both collect.
The flock moves back to west before north has filled it. That move is `done`, and north is then lost. No catalog is restored.
In the control north stays up."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, salvage_without_pages, start_east
from salvaged import await_filling
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    images = salvage_without_pages(s)
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    cap(s, "west", "north", "100kbit")
    start_east(s)
    cap(s, "east", "west", "off")
    await_filling(s, "west:shop")
    freed = collect(s, "west") + collect(s, "east")
    s.run("job", "wait", s.run("move", "north:shop", "west")["job"])
    if control:
        cap(s, "west", "north", "off")
    else:
        s.stop("north1")
        s.run("site", "unpair", "west", "north", "--force")
    first = s.run("show", "west:shop")["snapshots"][0]["name"]
    need(lambda: s.export(f"west:shop@{first}") == images, 0, "west to have every byte")
    return fills(s, "west:shop", images, freed)


main(trial)
