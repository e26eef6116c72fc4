"""`restore --before` works with `--vm`, as the reference of commands has it, and its repeat changes nothing.

The control names the snapshot."""

import os
from datetime import UTC, datetime

from partitioned_sites import ALL
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    old, new = ({vm: os.urandom(1 << 20) for vm in "ab"} for _ in range(2))
    s.site("east", {"e1": ALL})
    s.load("east", "shop", old)
    between = datetime.now(UTC).isoformat()
    s.load("east", "shop", new, "two", "--update")
    s.run("restore", "east:shop@two")
    s.run("launch", "east:shop", "--disks-only", "--vm", "b")
    target = ["east:shop@one"] if control else ["east:shop", "--before", between]
    words = "restore", *target, "--vm", "a", "--request-id", "back"
    is_done, said = s.attempt(*words)
    if not is_done or s.run(*words) != said:
        return False, f"it says {said}, and its repeat {s.attempt(*words)[1]}"
    s.run("snapshot", "east:shop@after")
    is_right = s.export("east:shop@after") == {"a": old["a"], "b": new["b"]}
    return is_right, f"it says {said}; only that VM went back: {is_right}"


main(trial)
