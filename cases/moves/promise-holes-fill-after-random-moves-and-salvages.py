"""A flock that is moved and salvaged at random among three sites ends with no hole, and its sources then free it.

Sources delete it, destinations give their sources up for a while, and every site collects after each step.
The last source may be restored from a backup. `SEED` in the environment picks another run."""

import os
import random
from contextlib import closing
from itertools import combinations

from chained_sites import mesh
from nbd import NbdError
from salvaged import BLOCK, MIB, await_filling, check_reads, connect, judge, write
from sites_by_hand import Sites
from verdict import need, until

SITES, SIZE, MOVES = ("east", "west", "north"), 12 * MIB, 4
SEED = int(os.environ.get("SEED", "3"))


def collect(s: Sites) -> None:
    for site in SITES * 2:
        s.run("gc", site)


def move(s: Sites, dice: random.Random, truth: bytearray, source: str, target: str) -> None:
    write(s, f"{source}:shop", truth, dice.randrange(SIZE - MIB), MIB)
    s.run("move", f"{source}:shop", target)
    if dice.random() < 0.7:
        s.run("rm", f"{source}:shop", "--yes")
    with connect(s, f"{target}:shop") as disk:
        for _ in range(dice.randrange(3)):
            at = dice.randrange(SIZE - BLOCK)
            try:
                assert disk.read(at, BLOCK) == truth[at : at + BLOCK], "a wrong read"
            except NbdError:
                continue
    write(s, f"{target}:shop", truth, dice.randrange(SIZE - BLOCK), 700)
    unpairs = dice.random() < 0.4
    if unpairs:
        s.run("site", "unpair", target, source, "--force")
    s.run("salvage", f"{target}:shop", "--force")
    collect(s)
    if unpairs:
        s.run("site", "pair", source, target)
        s.run("link", "cap", source, target, "500kbit")
    until(lambda: not any(it["runner"] for it in s.run("job", "ls", source)["jobs"]), 10)
    collect(s)


def trial() -> str:
    with closing(Sites()) as s:
        dice, truth, home = random.Random(SEED), bytearray(os.urandom(SIZE)), "east"
        mesh(s, *SITES)
        s.load(home, "shop", {"a": truth})
        s.run("launch", f"{home}:shop", "--disks-only")
        for pair in combinations(SITES, 2):
            s.run("link", "cap", *pair, "500kbit")
        for _ in range(MOVES):
            source, home = home, dice.choice([site for site in SITES if site != home])
            (s.home / "backup.json").unlink(missing_ok=True)
            s.run("site", "backup", source, "backup.json")
            move(s, dice, truth, source, home)
        if dice.random() < 0.5:
            s.stop(f"{source}1")
            s.restore(f"{source}1", "backup.json")
            s.start(f"{source}1")
            need(lambda: s.status(source), 60, "the restored site")
            for _ in range(3):
                s.attempt("gc", source)

        for pair in combinations(SITES, 2):
            need(lambda pair=pair: s.attempt("link", "cap", *pair, "off")[0], 60, "the cap to go")
        await_filling(s, f"{home}:shop")
        check_reads(s, f"{home}:shop", truth, [])

        def is_freed() -> bool:
            for site in SITES:
                s.attempt("rm", f"{site}:shop", "--yes")
                s.attempt("gc", site)
            return all(s.status(site)["stored_bytes"] < MIB // 2 for site in SITES)

        s.run("stop", f"{home}:shop")
        assert until(is_freed, 120, 1), "a site keeps data that none needs"
        return f"seed {SEED}: every hole was filled, and all was then freed"


judge(trial)
