# Expected to fail: see the README's known issues.
"""`plan run --at` heeds the zone and the date that it is given, or refuses that form of time."""

import os
from datetime import UTC, datetime, timedelta, timezone

from sites_by_hand import main
from verdict import SetUpFailed

TOKYO = timezone(timedelta(hours=9))


def trial(s, control):  # In the control the same two times are written in full.
    os.environ["TZ"] = "UTC"
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    (s.home / "night.toml").write_text('from = "east"\nto = "west"\n[[move]]\nflock = "shop"\n')
    soon = datetime.now(UTC).replace(second=0, microsecond=0) + timedelta(hours=3)
    later = soon + timedelta(days=20)
    forms = {f"{soon.astimezone(TOKYO):%H:%M}+09:00": soon, f"{later:%Y%m%dT%H%M}": later}
    if control:
        forms = {time.astimezone(TOKYO).isoformat(): time for time in forms.values()}
    faults = []
    for text, meant in forms.items():
        is_taken, reply = s.attempt("plan", "run", "night.toml", "--at", text, "--detach")
        if not is_taken:
            if control or "--at" not in reply:
                raise SetUpFailed(reply)
            continue
        at = s.run("job", "show", reply["job"])["plan"]["at"]
        if datetime.fromisoformat(at.replace("Z", "+00:00")) != meant:
            faults.append(f"--at {text} begins at {at}, and not {meant:%FT%TZ}")
        s.attempt("job", "cancel", reply["job"])
    return not faults, "; ".join(faults) or "each time was heeded or refused"


main(trial)
