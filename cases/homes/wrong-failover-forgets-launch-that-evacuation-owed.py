"""A running flock that an evacuation could not start is started by a failover from that broken site, or not called done.

In the control the evacuation starts it."""

import time

from bios_disks import running
from failed_over import run_plan
from real_guests import killing_qemus
from sites_by_hand import Sites, main
from unstarted_flock import launch_at_east, qemu_fails


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    launch_at_east(sites)
    with qemu_fails(sites, not control):
        run_plan(sites, "site", "evacuate", "east", "west", "--force")
    time.sleep(5)  # East has heard how the flock runs by now.
    sites.stop("w1")
    (item,) = run_plan(sites, "site", "failover", "west", "east", "--force")["flocks"]
    vms = running(sites.run("show", "east:f"))
    return vms == ["a", "b"] or (item["state"] == "failed" and not control), (
        f"nobody stopped the flock; its failover is {item['state']}, with the note {item.get('note')}, and {vms} run"
    )


main(killing_qemus(trial))
