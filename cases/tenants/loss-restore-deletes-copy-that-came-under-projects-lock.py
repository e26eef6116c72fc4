"""A project's lock keeps a snapshot that a restored backup lists as arriving, if all of it had come, and only then.

West is backed up while two copies arrive. One ends, the other is cancelled, and the sites are unpaired. Then west is
restored. In the control the backup is taken once the first has come."""

import os

from chained_sites import chain
from passed_on_holes import cap, restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def begin_copy(flock: str) -> str:
        job: str = s.run("copy", f"east:{flock}@one", "west", "--detach")["job"]
        need(lambda: s.run("show", f"west:{flock}")["arriving"], 60, "the copy to begin")
        return job

    def flocks() -> list[str]:
        return [it["name"] for it in s.run("ls", "west")["flocks"]]

    images = {"a": os.urandom(16 << 20)}
    chain(s, "east", "west")
    s.run("project", "set", "west", "default", "--lock", "1h")
    s.load("east", "shop", images)
    s.load("east", "half", {"a": os.urandom(16 << 20)})
    cap(s, "east", "west", "100kbit")
    whole, half = begin_copy("shop"), begin_copy("half")
    s.run("site", "backup", "west", "backup.json")
    s.run("job", "cancel", half)
    cap(s, "east", "west", "off")
    s.run("job", "wait", whole)
    if control:
        s.run("site", "backup", "west", "backup.json")
    need(lambda: s.run("site", "unpair", "west", "east"), 60, "the unpairing")
    restore(s, "west", "backup.json")
    if not until(
        lambda: all(
            it["ended"] for it in s.run("job", "ls", "west")["jobs"] if it["kind"] == "copy"
        ),
        90,
    ):
        return False, f"the copies never end: {s.attempt('job', 'ls', 'west')[1]}"
    if not until(lambda: flocks() == ["shop"], 60) or s.attempt("rm", "west:shop", "--yes")[0]:
        return False, f"shop is locked and half never came, but west has {flocks()}"
    return s.export("west:shop@one") == images, "the locked snapshot was exported"


main(trial)
