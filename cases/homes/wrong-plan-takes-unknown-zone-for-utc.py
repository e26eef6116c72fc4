"""A time of day for `plan run --at` is in the zone that `TZ` names, or is refused. It never counts as UTC instead.

The zone has summer time and gives no dates for it, which `date` accepts. In the control it gives them."""

import os
import subprocess

from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(4096)})
    (s.home / "night.toml").write_text('from = "east"\nto = "west"\n[[move]]\nflock = "shop"\n')
    os.environ["TZ"] = "CET-1CEST,M3.5.0,M10.5.0/3" if control else "CET-1CEST"

    def local(time: str) -> str:
        return subprocess.check_output(["date", "--date", time, "+%H:%M"], text=True).strip()

    meant = local("5 hours")
    is_taken, reply = s.attempt("plan", "run", "night.toml", "--at", meant, "--detach")
    if not is_taken:
        return not control and "zone" in str(reply), str(reply)
    begins = local(s.run("job", "show", reply["job"])["plan"]["at"])
    return begins == meant, f"--at {meant} begins at {begins} in that zone"


main(trial)
