"""After a catalog restore, `status` does not list for removal a flock that has lost only its boot profile."""

from collected_profile import restore_earlier_profile
from sites_by_hand import main
from verdict import SetUpFailed, need


def trial(sites, control):  # The control collects nothing.
    def checked():
        status = sites.status("east")
        return not any("wait" in problem for problem in status["problems"]) and status

    images = restore_earlier_profile(sites, collect=not control)
    status = need(checked, 60, "the check of the snapshots")
    if sites.export("east:shop") != images:
        raise SetUpFailed("the flock is not whole")
    collected = sites.attempt("gc", "east")
    return not status["damaged"] and collected[0], (
        f"every byte of shop exports; status is {status['state']}: {status['problems']}; gc: {collected[1]}"
    )


main(trial)
