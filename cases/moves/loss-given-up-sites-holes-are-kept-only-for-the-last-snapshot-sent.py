"""After `site unpair --force`, what belongs in the holes that were sent stays as long as any snapshot that was sent with them.

West salvages a flock from east and moves it on to north, and then copies an earlier snapshot there. North goes down and west
gives it up. West deletes that earlier snapshot, and keeps the move's. East returns, west fills, and both collect. Then north
returns and is paired with both. The control leaves out the copy."""

from chained_sites import chain
from passed_on_holes import cap, collect, fills, salvage_without_pages, start_east
from salvaged import await_filling
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    images = salvage_without_pages(s)
    s.run("snapshot", "west:shop@earlier")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    if not control:
        s.run("copy", "west:shop@earlier", "north")
    s.stop("north1")
    s.run("site", "unpair", "west", "north", "--force")
    s.run("rm", "west:shop@earlier", "--yes")
    start_east(s)
    cap(s, "east", "west", "off")
    await_filling(s, "west:shop")
    freed = collect(s, "west") + collect(s, "east")
    s.start("north1")
    for site in "west", "east":
        need(lambda site=site: s.attempt("site", "pair", site, "north")[0], 60, "the pairing")
    return fills(s, "north:shop", images, freed)


main(trial)
