"""Two `job limits` commands that set different limits at once both take effect."""

from client_tools import SMALL, finish, start
from cluster import cluster
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        lost = 0
        for number in range(100, 120):
            first = start(c, "job", "limits", "east", "--moves", number)
            # The trigger: the second does not wait for the first.
            if CONTROL:
                first.wait()
            second = start(c, "job", "limits", "east", "--copies", number)
            statuses = [finish(first)[0], finish(second)[0]]
            now = c.run("job", "limits", "east")
            lost += any(
                status == 0 and now[key] != number
                for status, key in zip(statuses, ("moves", "copies"), strict=False)
            )
        return lost == 0, f"in {lost} of 20 pairs, a limit that was set with status 0 was undone"


conclude(check)
