"""With `--detach`, a plan's command succeeds once the job is recorded, however soon that job fails.

A repeated request is sure to get its reply after the job's end. In the control the flock has a copy, so the job is done."""

from failed_over import FAILOVER, run_plan
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"vm": bytes(1 << 20)})
    if control:
        s.run("copy", "east:shop", "west")
    need(lambda: "shop" in s.execute(*FAILOVER[:-1], "--dry-run").stdout, 60, "west's list")
    s.stop("e1")
    command = *FAILOVER, "--even-if-up", "--request-id", "once"
    report = run_plan(s, *command)
    need(lambda: (report["state"] == "done") == control, 0, "the plan's outcome")
    is_accepted, said = s.attempt(*command, "--detach")
    return is_accepted and report["job"] in str(said), f"the repeat said: {str(said)[:200]}"


main(trial)
