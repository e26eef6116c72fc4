"""A drain never leaves a chunk with fewer than three copies: it is refused, or waits, while the nodes that would take the data are not running."""

import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
)


def test(s, control):
    s.found("east", "head", "catalog,link,host")
    for name in ("e1", "e2", "e3"):
        s.join("east", name, "storage")
    s.settle("east")
    image = noise(s.home / "a.raw", 16)
    if not s.try_import("a", image)[0]:
        raise SetUpFailed("the import failed")
    s.settle("east")

    # Two new machines are to replace e2 and e3. They have joined, but their service has not come up.
    for name in ("n1", "n2"):
        s.join("east", name, "storage", start=control)
    if control:
        s.settle("east")
    drained = [
        name
        for name in ("e2", "e3")
        if s.attempt("node", "drain", "east", name, "--wait", timeout=30)[0]
    ]
    time.sleep(3)
    copies = s.run("verify", "east:a@s1")["copies_min"]
    s.stop("e1")
    time.sleep(1)
    same, why = s.exports("east:a@s1", image, timeout=45)
    return copies >= 3 and same, (
        f"`drain --wait` finished for {drained}; verify then counts {copies} copies; with e1 killed the snapshot "
        f"{'reads back' if same else 'cannot be read: ' + ' '.join(why.split())[:120]}"
    )


main(test)
