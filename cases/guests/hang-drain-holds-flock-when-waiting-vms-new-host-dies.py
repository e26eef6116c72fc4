"""A drain whose only other host dies fails and frees the flock, also if it had given that host a put-off VM.

In the control no boot is put off."""

from bios_disks import kill_second_in_drain, launch_on_first_of_two
from real_guests import killing_qemus
from sites_by_hand import main


def trial(s, control):
    launch_on_first_of_two(s, is_put_off=not control)
    kill_second_in_drain(s)
    is_taken, said = s.attempt("snapshot", "east:f", timeout=45)
    jobs = [(j["kind"], j["state"], j["error"]) for j in s.run("job", "ls", "east")["jobs"]]
    return is_taken, f"the snapshot: {'taken' if is_taken else said}; jobs: {jobs}"


main(killing_qemus(trial))
