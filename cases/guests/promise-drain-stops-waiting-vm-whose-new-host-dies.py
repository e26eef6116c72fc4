"""A put-off VM whose new host dies in a drain is given another, and is not left stopped.

In the control no boot is put off."""

from bios_disks import kill_second_in_drain, launch_on_first_of_two
from real_guests import killing_qemus
from sites_by_hand import main
from verdict import need


def trial(s, control):
    launch_on_first_of_two(s, is_put_off=not control)
    s.join("east", "h3", "host", start=False)
    kill_second_in_drain(s)
    s.start("h3")
    need(lambda: all(job["ended"] for job in s.run("job", "ls", "east")["jobs"]), 90, "its end")
    vms = {vm["name"]: (vm["host"], vm["state"]) for vm in s.run("show", "east:f")["vms"]}
    errors = [job["error"] for job in s.run("job", "ls", "east")["jobs"] if job["error"]]
    return all(host in ("h1", "h3") for host, _ in vms.values()), f"{vms}; the drain said {errors}"


main(killing_qemus(trial))
