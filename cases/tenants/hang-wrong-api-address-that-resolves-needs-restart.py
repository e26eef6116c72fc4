# Expected to fail: A node that took the link role on a wrong `api_address` needs a restart to correct it.
"""A node that took the link role follows a correction of its `api_address`, also if the wrong one could be bound.

In the control the first address is right."""

import re

from link_role import add_link_role
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL, "e2": "catalog,storage", "e3": "catalog,storage"})
    need(lambda: all(len(s.voters(name)) == 3 for name in s.nodes), 60, "three voters")
    s.stop("e1")
    settings, host = s.home / "e2/node/node.toml", f"{s.net}.2"
    sound, first = settings.read_text(), f"{host}:{s.port + (1 if control else 3)}"
    lines = f'api_address = "{first}"\nwan_address = "{host}:{s.port + 2}"\n'
    settings.write_text(re.sub(r"(?m)^roles = \[", lines + 'roles = ["link", ', sound))
    s.config.write_text(s.config.read_text().replace(f"{s.net}.1:{s.port + 1}", first))
    need(lambda: s.status("east"), 120, "e2 to answer at its first address")

    settings.write_text(sound)
    add_link_role(s, "e2", None)
    answers = bool(until(lambda: s.status("east"), 15))
    return answers, f"e2 answers at the corrected address: {answers}"


main(trial)
