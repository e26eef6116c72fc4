"""`--even-if-up` takes no flock from an unpaired site, which would have nobody to ask when it came back.

The printed command is the operator's word that it never will. In the control that word is given first."""

from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main

WAY_OUT = "site unpair west east --force"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    copied(s, "shop")
    jobs_end(s, "east")
    s.run("site", "unpair", "east", "west")
    s.stop("e1")
    if not control:
        (row,) = run_plan(s, *FAILOVER, "--even-if-up")["flocks"]
        if WAY_OUT not in str(row["error"]) or s.run("show", "west:shop")["state"] != "copy":
            return False, f"the failover did: {row}"
    s.run(*WAY_OUT.split())
    report = run_plan(s, *FAILOVER, "--even-if-up")
    return bool(
        served(s, "west:shop")
    ), f"once east was given up, the failover is {report['state']}"


main(trial)
