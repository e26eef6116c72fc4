"""Two voters left of three regain an API, also if the name in `api_address` is mistyped at first and then corrected.

Neither may be restarted. In the control the first mistake is an IP address that the machine lacks."""

import re
import time

from link_role import add_link_role
from partitioned_sites import ALL, main
from verdict import need, until


def trial(s, control):
    def answers(seconds):
        return until(lambda: s.run("status", "east", timeout=5), seconds)

    s.site("east", {"e1": ALL, "e2": "catalog,storage", "e3": "catalog,storage"})
    need(lambda: all(len(s.voters(name)) == 3 for name in s.nodes), 60, "three voters")
    s.stop("e1")
    settings = s.home / "e2/node/node.toml"
    sound, typo = settings.read_text(), "192.0.2.1" if control else "e2.exmaple"
    lines = f'api_address = "{typo}:{s.port + 1}"\nwan_address = "{s.ip("e2")}:{s.port + 2}"\n'
    settings.write_text(re.sub(r"^roles = \[", lines + 'roles = ["link", ', sound, flags=re.M))
    need(lambda: "the link role" in s.log("e2"), 60, "e2 to read the file")
    time.sleep(2)

    logged = {name: len(s.log(name)) for name in ("e2", "e3")}
    settings.write_text(sound)
    add_link_role(s, "e2", None)
    if answers(15):
        return True, "e2 answers at the corrected address"
    add_link_role(s, "e3", None)
    if answers(15):
        return True, "e3 answers"
    logs = {name: s.log(name)[start:][-300:] for name, start in logged.items()}
    logs["status"] = s.attempt("status", "east", timeout=40)[1]
    return False, f"both files are right, and neither voter serves the API there. Logged: {logs}"


main(trial)
