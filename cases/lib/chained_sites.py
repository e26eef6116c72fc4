"""Sites of one node each, of which all or only neighbours are paired."""

import re
from itertools import combinations, pairwise

from partitioned_sites import ALL, jobs_end
from verdict import Refused, until


def chain(sites, *names: str) -> None:
    """The node of site `east` is `east1`."""
    for name in names:
        sites.site(name, {f"{name}1": ALL})
    for pair in pairwise(names):
        sites.run("site", "pair", *pair)


def mesh(sites, *names: str) -> None:
    """As `chain`, with every two paired."""
    chain(sites, *names)
    for pair in sorted(set(combinations(names, 2)) - set(pairwise(names))):
        sites.run("site", "pair", *pair)


def rebuild(sites, name: str) -> None:
    """Founds a lost site anew on another machine. That of `east` is `east2`."""
    sites.nodes[f"{name}1"].update(site="lost")
    entry = rf"\[sites.{name}\][^\[]*\[[^\]]*\][^\[]*"
    sites.config.write_text(re.sub(entry, "", sites.config.read_text()))
    sites.site(name, {f"{name}2": ALL})


def pair_past_strangers(sites, site: str, newcomer: str) -> None:
    """Pairs the two, and gives up each listed site that the refusal says cannot be told, though it may be running."""
    for _ in sites.nodes:
        is_paired, said = sites.attempt("site", "pair", site, newcomer)
        step = re.search(r"`(site unpair \S+ \S+ --force)`", str(said))
        if is_paired or not step:
            break
        sites.run(*step[1].split())
    if not is_paired:
        raise Refused(said)


def asks_for_pairing(sites, site: str, other: str) -> bool:
    """Whether an open job at `site` gives the command that pairs it with `other`."""
    jobs = sites.run("job", "ls", site)["jobs"]
    return any(f"site pair {site} {other}" in str(it["error"]) for it in jobs if not it["ended"])


def spread(sites, *names: str) -> None:
    """Launches the flock `shop` at the first site, and copies it from each to the next."""
    sites.load(names[0], "shop", {"vm": b"imported".ljust(1 << 20, b".")})
    sites.run("launch", f"{names[0]}:shop", "--disks-only")
    for source, target in pairwise(names):
        sites.run("copy", f"{source}:shop@one", target)
        jobs_end(sites, source)


def pass_on(sites, *names: str) -> None:
    """Moves the flock `shop` from each site to the next."""
    for source, target in pairwise(names):
        sites.run("job", "wait", sites.run("move", f"{source}:shop", target)["job"])
        jobs_end(sites, target)


def promotion(sites, site: str) -> dict:
    return next(job for job in sites.run("job", "ls", site)["jobs"] if job["kind"] == "promote")


def promotion_gets_done(sites, site: str) -> tuple[bool, str]:
    """Promotes `shop`, and returns the verdict on its job."""
    sites.run("promote", f"{site}:shop", "--force")
    until(lambda: promotion(sites, site)["ended"], 30)
    job = promotion(sites, site)
    return job["state"] == "done", f"the job is {job['state']}: {job['error']}"
