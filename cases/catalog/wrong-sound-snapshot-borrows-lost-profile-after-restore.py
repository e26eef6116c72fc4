"""After a catalog restore, a snapshot that was never deleted verifies, although its flock's boot profile has been collected.

`verify` passes over a lost profile at that time, so the case also counts what it reads: the snapshot's own profile must be there."""

from collected_profile import boot, restore_earlier_profile
from sites_by_hand import main
from verdict import SetUpFailed


def trial(sites, control):  # The control collects nothing.
    own_chunks = {}

    def count_own_chunks():
        own_chunks["one"] = sites.run("verify", "east:shop@one")["chunks"]
        boot(sites, range(10, 2000, 50))
        sites.run("snapshot", "east:shop@booted")
        own_chunks["booted"] = sites.run("verify", "east:shop@booted")["chunks"]
        if own_chunks["booted"] <= own_chunks["one"]:
            raise SetUpFailed("the snapshot has no profile")

    restore_earlier_profile(sites, collect=not control, first=count_own_chunks)
    for name, chunks in own_chunks.items():
        is_whole, reply = sites.attempt("verify", f"east:shop@{name}")
        if not is_whole or reply["chunks"] != chunks:
            return False, f"@{name} has {chunks} chunks of its own: {reply}"
    return True, "the snapshots are whole"


main(trial)
