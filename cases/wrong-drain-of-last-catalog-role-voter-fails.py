# Expected to fail: see the README's known issues.
"""`node drain --wait` of a voter waits until it has given up its seat, also if only storage nodes are left to vote.

The control gives a second node the catalog role."""

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site(
        "east",
        {
            "e1": "catalog,link",
            "e2": "link,storage" + ",catalog" * control,
            **dict.fromkeys(["e3", "e4"], "storage"),
        },
    )

    def voters():
        return [it["name"] for it in s.status("east")["nodes"] if it["votes"]]

    # The command may be slow enough to miss the seat's end, so it gets three tries.
    for _ in range(3):
        need(lambda: len(now := voters()) == 3 and "e1" in now, 60, "three voters with e1")
        is_drained, said = s.attempt("node", "drain", "east", "e1", "--wait")
        if not is_drained:
            has_left = bool(until(lambda: "e1" not in voters(), 10))
            return False, f"{said}; but with nothing joined, e1 gave up its seat: {has_left}"
        if "e1" in voters():
            return False, "the drain ended, and e1 still votes"
        s.run("node", "maintenance", "east", "e1", "off")
    return True, "each drain waited until e1 had given up its seat"


main(trial)
