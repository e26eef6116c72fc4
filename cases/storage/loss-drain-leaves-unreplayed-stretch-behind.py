"""A node is not called drained, nor removed without --force, while a stretch of its log that gave read errors has a snapshot's only copy."""

from storage_site import main
from unread_stretch import grow_site, remove_and_read
from verdict import need


def trial(sites, control):  # In the control the errors end just before the drain.
    sectors, _, image = grow_site(sites)
    if control:
        sectors.unlink()
        need(lambda: sites.export("east:f@one") == image, 60, "the stretch to be read")
    drained, said = sites.attempt("node", "drain", "east", "old", "--wait", timeout=45)
    return remove_and_read(sites, sectors, image, drained, said)


main(trial)
