"""`stop --force --timeout` asks a guest whose host stays up, and can be reached again well before the timeout."""

from threading import Timer

from asked_guests import judge_forced, launch
from partitioned_sites import main


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    launch(sites, ["f"])
    if not control:
        # The host can still dial the catalog.
        sites.drop([f"ip daddr {sites.ip('h1')} tcp dport {sites.port}"])
        Timer(20, sites.heal).start()
    return judge_forced(sites, {"f": ("stop",)})


main(trial)
