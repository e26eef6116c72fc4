"""An evacuation waits for the destination's quota on jobs, which only its own moves fill."""

from failed_over import copied, run_plan
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    for number in range(8):
        copied(sites, f"shop{number}")
    sites.run("project", "set", "east" if control else "west", "default", "--jobs", 1)
    report = run_plan(sites, "site", "evacuate", "east", "west")
    return report["state"] == "done", f"it is {report['state']}: {report['error']}"


main(trial)
