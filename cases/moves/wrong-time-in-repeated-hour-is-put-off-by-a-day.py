"""`plan run --at HH:MM` begins when the clock next shows that time, also in the hour that autumn repeats.

Summer time ended ten minutes ago, and the time is 20 minutes ahead. In the control it ended two hours ago."""

import os
import subprocess
from datetime import UTC, datetime, timedelta

from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(4096)})
    (s.home / "night.toml").write_text('from = "east"\nto = "west"\n[[move]]\nflock = "shop"\n')
    now = datetime.now(UTC)
    # The rule gives the end in summer time, which is an hour ahead, on a day counted from 0.
    end = now - timedelta(minutes=120 if control else 10) + timedelta(hours=1)
    day = end.timetuple().tm_yday - 1
    os.environ["TZ"] = f"WIN0SUM,{(day + 180) % 365},{day}/{end:%H:%M:%S}"
    typed = subprocess.check_output(["date", "--date", "20 minutes", "+%H:%M"], text=True).strip()
    is_taken, reply = s.attempt("plan", "run", "night.toml", "--at", typed, "--detach")
    if not is_taken:
        return not control, f"refused: {reply}"
    begins = datetime.fromisoformat(s.run("job", "show", reply["job"])["plan"]["at"])
    minutes = (begins - now).total_seconds() / 60
    return 18 < minutes < 22, f"--at {typed} is 20 minutes ahead, and begins in {minutes:.0f}"


main(trial)
