"""What people and scripts do to the flocks while the guests write and the nodes fail."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator
from datetime import UTC, datetime

from flockcheck import nbd
from flockcheck.client import Client
from flockcheck.history import SITES, Json

from .estate import LOCK_SECONDS, SMALL, SNAPSHOT_QUOTA, Estate, Flock, names, other, seconds
from .events import Fault, Look, Rewind
from .faults import Lab, rest
from .guest import FORBIDDEN, Guest, connect, haunt

_NEVER = float("inf")


def _date(moment: float) -> str:
    return datetime.fromtimestamp(moment, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


async def reopened(client: Client, flocks: list[Flock], site: str, since: float) -> None:
    """Returns once each flock's guest has read it at that site."""
    while late := [it.name for it in flocks if it.site != (site or it.site) or it.opened < since]:
        client.doing = f"see {late} run at {site or 'home'}"
        await asyncio.sleep(0.3)


async def watch(estate: Estate, site: str) -> None:
    client = estate.client(f"ls at {site}")
    while not estate.is_over:
        if (call := await client.once("ls", site)).ok:
            flocks = call.reply.pop("flocks")
            estate.running[site] = {it["name"] for it in flocks if it["state"] != "copy"}
            known = {flock.name for flock in estate.flocks}
            strangers = [it for it in flocks if it["name"] not in known]
            estate.expect("X4", not strangers, f"`ls {site}` lists {strangers}")
        await asyncio.sleep(1)


async def collect(estate: Estate, site: str) -> None:
    client = estate.client(f"gc at {site}")
    while not estate.world.calm.is_set():
        if (call := await client.once("gc", site)).ok:
            estate.collected += call.reply["bytes_freed"]
        await rest(client, 2, 4)


async def audit(estate: Estate, name: str, pause: float = 0.1) -> None:
    """Reads snapshots at either site: the copy that `show` vouches for, or any other."""
    client = estate.client(name)
    while not estate.world.calm.is_set():
        flock, site = client.random.choice(estate.flocks), client.random.choice(SITES)
        if (shown := await estate.show(client, flock, site)) and names(shown):
            vouched = (shown.get("protection") or {}).get("snapshot")
            snapshot = client.random.choice((vouched, None)) or client.random.choice(names(shown))
            await estate.read_back(client, flock, site, snapshot)
        await rest(client, pause, 3 * pause)


async def _keep(
    estate: Estate, client: Client, flock: Flock, site: str, saved: list[str], rewind: Rewind
) -> None:
    """Reads where the replaced writes went. With nothing `saved`, a snapshot had them already."""
    newest = saved or names(await estate.shown(client, flock, site))[-6:]
    if all([await estate.read_back(client, flock, site, name) for name in newest]):
        rewind.kept = newest


async def restore(estate: Estate, flocks: list[Flock]) -> None:
    client, site = estate.client("restores"), "east"
    while not estate.world.calm.is_set():
        flock = client.random.choice(flocks)
        flock.open_at = set()
        await client.succeed("stop", *flock.at(site), "--force")
        shown = await estate.shown(client, flock, site)
        begin, latest = time.time(), _NEVER
        if client.random.random() < 0.5:
            words = flock.at(site, client.random.choice(names(shown, "auto") or names(shown)))
        else:
            latest = int(begin) - client.random.randrange(2, 9)
            words = (*flock.at(site), "--before", _date(latest))
        if (call := await client.answer("restore", *words)).ok:
            rewind = Rewind(flock.name, site, "restore", call.reply["snapshot"], begin, 0, latest)
            saved = {*names(await estate.shown(client, flock, site), "before")} - {*names(shown)}
            await _keep(estate, client, flock, site, [*saved], estate.record.add(rewind))
        await client.succeed("launch", *flock.at(site), "--disks-only")
        flock.open_at = {*SITES}
        await reopened(client, [flock], site, begin)
        await rest(client, 1, 4)


async def move(estate: Estate, flocks: list[Flock]) -> None:
    client = estate.client("moves")
    while not estate.world.calm.is_set():
        flock, begin = client.random.choice(flocks), time.time()
        site = flock.site
        await client.answer("snapshot", *flock.at(site))
        call = await client.answer("move", *flock.at(site), other(site), "--force", "--detach")
        if call.ok and (await client.job(call.reply["job"]))["state"] == "done":
            await reopened(client, [flock], other(site), begin)
            estate.expect("M1 M10", True, f"{flock.name} runs at {other(site)}")
        await rest(client, 1, 4)


async def undermine(estate: Estate, flocks: list[Flock]) -> None:
    """Deletes the snapshots that the next copy would build on, and reads that copy."""
    client = estate.client("deletions")
    while not estate.world.calm.is_set():
        flock, site = client.random.choice(flocks), client.random.choice(SITES)
        old = names(await estate.shown(client, flock, site), "auto")
        await asyncio.gather(*(client.once("rm", *flock.at(site, it), "--yes") for it in old[1:]))
        for _ in range(3):
            await client.once("gc", site)
        for snapshot in names(await estate.shown(client, flock, "west"))[-2:]:
            await estate.read_back(client, flock, "west", snapshot)
        await rest(client, 0.5, 2)


async def _run_plan(client: Client, *words: str) -> Json:
    call = await client.answer("site", *words, "--project", "drill", "--detach")
    if not call.ok:
        await asyncio.sleep(1)
        return {"state": "refused", "flocks": []}
    while not (job := await client.succeed("job", "show", call.reply["job"]))["ended"]:
        await asyncio.sleep(0.5)
    return job


async def _fail_over(estate: Estate, client: Client, way: str) -> dict[Flock, Rewind]:
    flocks, begin = estate.of("drill"), time.time()
    rewinds = {it: Rewind(it.name, "west", "failover", "", begin, 0, _NEVER) for it in flocks}
    for rewind in rewinds.values():
        estate.record.add(rewind)
    latest = int(begin) - 6 if way == "to an earlier time" else _NEVER
    while True:
        before = ("--before", _date(latest)) if latest != _NEVER else ()
        job = await _run_plan(client, "failover", *SITES, "--force", "--even-if-up", *before)
        for row in job["flocks"]:
            rewind = rewinds[next(it for it in flocks if it.name == row["flock"])]
            if row["state"] == "done" and row.get("work_lost_s") and not rewind.snapshot:
                rewind.snapshot, rewind.latest = row["snapshot"], latest
                rewind.earliest = begin - row["work_lost_s"]
        if job["state"] == "done":
            return rewinds
        latest = _NEVER
        await asyncio.sleep(1)


@contextlib.asynccontextmanager
async def _disaster(estate: Estate, lab: Lab, way: str) -> AsyncIterator[None]:
    if way == "behind a cut link":
        async with estate.link:
            fault = estate.record.add(Fault("cut the link", "", [], time.time(), _NEVER))
            await lab.cut_link()
            yield
            await lab.heal_link()
            fault.end = time.time()
    elif way == "of a dead site":
        async with estate.nodes["east"]:
            nodes = lab.nodes("east")
            fault = Fault("kill the site", "east", [it.name for it in nodes], time.time(), _NEVER)
            estate.record.add(fault)
            async with lab.killed(nodes):
                yield
            fault.end = time.time()
    else:
        yield


async def drill(estate: Estate, lab: Lab, backwards: bool) -> None:
    """Fails one project over and back, while its guests write at both sites."""
    client, flocks = estate.client("drills"), estate.of("drill")
    ways = ["to an earlier time", "behind a cut link", "of a dead site", "with both up"]
    # A short run has time for two or three.
    ways = ways[::-1] if backwards else ways
    for way in itertools.cycle(ways):
        await rest(client, 10, 15)
        if estate.world.calm.is_set():
            return
        old = {it: {*names(await estate.shown(client, it, "east"))} for it in flocks}
        begin = time.time()
        for flock in flocks:
            flock.open_at, flock.is_split = {"west"}, True
        async with _disaster(estate, lab, way):
            failing = asyncio.create_task(_fail_over(estate, client, way))
            # West starts nothing while east is silent if it has been down itself.
            await asyncio.wait([failing], timeout=12)
            await asyncio.sleep(2)
        rewinds = await failing
        await reopened(client, flocks, "west", begin)
        for flock in flocks:
            while (await estate.shown(client, flock, "east"))["state"] != "copy":
                await asyncio.sleep(0.5)
        while [it for it in await client.open_jobs("east") if it["kind"] == "fence"]:
            await asyncio.sleep(0.5)
        for flock, rewind in rewinds.items():
            saved = {*names(await estate.shown(client, flock, "east"), "fenced")} - old[flock]
            await _keep(estate, client, flock, "east", [*saved], rewind)
            flock.open_at, flock.is_split = {*SITES}, False
        begin = time.time()
        while (await _run_plan(client, "failback", "west", "east", "--force"))["state"] != "done":
            await asyncio.sleep(1)
        await reopened(client, flocks, "east", begin)
        estate.expect("E10 E12 E17", True, f"all are back after a failover {way}")


async def _use_clone(estate: Estate, row: Json) -> None:
    """Reads a clone, and then spoils it."""
    flock = next(it for it in estate.flocks if it.name == row["flock"])
    connections = []
    with contextlib.suppress(*nbd.FAILURES):
        async with asyncio.timeout(20):
            for uri in SMALL.uris(row["clone"]["vms"]):
                connections.append(await connect(uri or "?socket=/none"))
            cells = await SMALL.read(connections)
            estate.record.add(Look(flock.name, "west", row["snapshot"], "clone", cells))
            data = SMALL.encode(FORBIDDEN) * SMALL.cells_per_disk
            for connection in connections:
                await connection.request(nbd.Command.WRITE, 0, len(data), data)
    for connection in connections:
        connection.hang_up()


async def rehearse(estate: Estate) -> None:
    client = estate.client("rehearsals")
    for project in client.deal(["drill", "locked", "manual", "tight"]):
        if estate.world.calm.is_set():
            return
        words = ("site", "rehearse", *SITES, "--project", project, "--keep", "8s")
        report = (await client.answer(*words, purpose="rehearsal")).reply
        rows = [row for row in report.get("flocks", ()) if row.get("clone")]
        await asyncio.gather(*(_use_clone(estate, row) for row in rows))
        if "flocks" in report:
            listed, real = {it["flock"] for it in report["flocks"]}, estate.of(project)
            if report["state"] == "done":
                estate.expect("X1", listed == {it.name for it in real}, report)
            if client.random.random() < 0.5:
                await client.answer("job", "cancel", report["job"])
            while not (await client.succeed("job", "show", report["job"]))["ended"]:
                await asyncio.sleep(1)
        for row in rows:
            flock = next(it for it in estate.flocks if it.name == row["flock"])
            estate.old_clones += [(flock, uri) for uri in SMALL.uris(row["clone"]["vms"]) if uri]
        await rest(client, 0.5, 2)


async def haunt_clones(estate: Estate) -> None:
    await asyncio.gather(*(haunt(estate, it, "clone", uri) for it, uri in estate.old_clones))


async def pick_locks(estate: Estate) -> None:
    client = estate.client("locks")
    while not estate.world.calm.is_set():
        flock = client.random.choice(estate.of("locked"))
        for snapshot in (await estate.shown(client, flock, "west"))["snapshots"][-1:]:
            call = await client.once("rm", *flock.at("west", snapshot["name"]), "--yes")
            if time.time() < seconds(snapshot["created"]) + LOCK_SECONDS:
                estate.expect("Q21 V2", snapshot.get("locked_until"), snapshot)
                estate.expect("Q19 V2", not call.ok and call.reply["code"] != "no_json", call)
        await rest(client, 1, 2)


async def crowd_quota(estate: Estate) -> None:
    """Leaves fewer places than there are flocks, again and again."""
    client = estate.client("quota")
    while not estate.world.calm.is_set():
        projects = (await client.succeed("project", "ls", "east"))["projects"]
        used = next(it["usage"]["snapshots"] for it in projects if it["name"] == "tight")
        estate.expect("Q8 V2", used <= SNAPSHOT_QUOTA, f"{used} snapshots")
        if used > SNAPSHOT_QUOTA - 3:
            for flock in estate.of("tight"):
                for name in names(await estate.shown(client, flock, "east"), "auto")[:-1]:
                    await client.once("rm", *flock.at("east", name), "--yes")
        await rest(client, 1, 2)


async def change_schedules(estate: Estate, flushes_all: bool) -> None:
    """Changes a project's schedule, and imports flocks that must inherit it."""
    client, kept = estate.client("project's schedule"), 8
    while not estate.world.calm.is_set():
        flock = Flock("western", f"late-{kept}", SMALL)
        estate.flocks.append(flock)
        words, kept = ("project", "set", "west", "western", "--keep-last"), kept + 1
        await asyncio.gather(
            estate.load(estate.client(flock.name), flock, "west"), client.succeed(*words, str(kept))
        )
        estate.spawn(Guest(estate, flock, "west", flushes_all).run())
        for heir in client.random.sample(estate.of("western")[:-1], 3):
            protection = (await estate.shown(client, heir, "west"))["protection"]
            holds = protection and protection["is_inherited"] and protection["keep"]["last"] == kept
            estate.expect("J1 J2", holds, f"{heir.name} should keep {kept}: {protection}")
        oldest = await estate.shown(client, estate.of("western")[0], "west")
        if len(names(oldest, "auto")) > 4:
            call = await client.answer(*words, "1")
            estate.expect("J3", not call.ok, call)
        await rest(client, 15, 25)
