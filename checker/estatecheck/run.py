"""One run: set-up, load under faults, a last reading of everything, and its removal."""

import asyncio
import contextlib
import re
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable

from flockcheck.client import Client
from flockcheck.cluster import Node
from flockcheck.history import SITES, Crash

from . import faults, operators
from .estate import (
    LOCK_SECONDS,
    PROJECTS,
    RESTART_AFTER_SECONDS,
    SMALL,
    SNAPSHOT_QUOTA,
    STREAM,
    Estate,
    Flock,
    names,
    other,
    seconds,
)
from .events import Count, Jobs, Restart
from .faults import Lab
from .guest import Guest

_COUNTERS = {
    "turns that waves copied": r'flockshift_wave_turns_total\{end="copied"\} (\S+)',
    "turns that waves left to jobs": r'flockshift_wave_turns_total\{end="left"\} (\S+)',
    "writes that waited for a fold": r'flockshift_disk_waits_total\{cause="fold"\} (\S+)',
}


async def _each(
    estate: Estate, flocks: Iterable[Flock], work: Callable[[Client, Flock], Awaitable[None]]
) -> None:
    queue = iter(list(flocks))

    async def worker(client: Client) -> None:
        for flock in queue:
            await work(client, flock)
        estate.clients.remove(client)

    await asyncio.gather(*(worker(estate.client(f"helper {n}")) for n in range(6)))


async def _set_up(estate: Estate, client: Client) -> None:
    homes = {"streams": "east"} | {name: home for name, (home, _) in PROJECTS.items()}
    for project, (_, count) in PROJECTS.items():
        estate.flocks += [Flock(project, f"{project}-{n}", SMALL) for n in range(count)]
    estate.flocks += [Flock("streams", f"stream-{n}", STREAM) for n in range(2)]
    await _each(estate, estate.flocks, lambda by, it: estate.load(by, it, homes[it.project]))
    for site in SITES:
        await client.succeed("site", "set", site, "--restart-after", f"{RESTART_AFTER_SECONDS}s")
    for words in (
        ("east", "manual", "--restart-after", "off"),
        ("west", "locked", "--lock", f"{LOCK_SECONDS}s"),
        ("east", "tight", "--snapshots", str(SNAPSHOT_QUOTA)),
    ):
        await client.succeed("project", "set", *words)
    for project, (home, _) in PROJECTS.items():
        schedule = ("--every", "3s", "--keep-last", "3" if project == "locked" else "8")
        await client.succeed("project", "set", home, project, "--protect", other(home), *schedule)
    stream = estate.of("streams")[0]
    await client.succeed("protect", *stream.at("east"), "--every", "10s", "--keep-last", "1")


async def _count(node: Node, totals: Counter[str]) -> None:
    """Adds up a node's counters over its restarts. It misses the last second before each."""
    last = dict.fromkeys(_COUNTERS, 0)
    address, _, port = node.metrics.rpartition(":")
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(address, int(port))
            writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
            text = (await reader.read()).decode()
            writer.close()
            for name, pattern in _COUNTERS.items() if text else ():
                value = sum(int(float(it)) for it in re.findall(pattern, text))
                totals[name] += value - last[name] if value >= last[name] else value
                last[name] = value
        await asyncio.sleep(1)


async def _reopen(estate: Estate, client: Client) -> None:
    """Has each guest read its flock once more, and then end."""
    estate.calm_since = time.time()
    await operators.reopened(client, estate.flocks, "", estate.calm_since)
    estate.is_over = True


async def _read_everything(estate: Estate, client: Client) -> None:
    await client.succeed("project", "set", "east", "tight", "--snapshots", "none")
    await _reopen(estate, client)

    async def read_copy(by: Client, flock: Flock) -> None:
        standby = other(flock.site)
        while True:
            asked = time.time()
            protection = (await estate.shown(by, flock, standby))["protection"] or {}
            by.last_error = f"{flock.name} has no fresh copy: {protection}"
            age = protection.get("age_s")
            is_fresh = age is not None and asked - age > estate.calm_since
            if is_fresh and await estate.read_back(by, flock, standby, protection["snapshot"]):
                break
            await asyncio.sleep(1)
        estate.expect("J1 J4 W1 W3", protection["is_inherited"], f"{flock.name}: {protection}")

    await _each(estate, (it for it in estate.flocks if it.shape is SMALL), read_copy)
    for site in SITES:
        while left := [it for it in await client.open_jobs(site) if it["kind"] == "rehearse"]:
            client.last_error = f"rehearsals go on: {left}"
            await asyncio.sleep(1)
        real = sum(len({vm for vm, _ in it.shape.disks}) for it in estate.flocks if it.site == site)
        while real != (vms := sum(it["vms"] for it in await _nodes(client, site))):
            client.last_error = f"{site}'s hosts have {vms} VMs, and its flocks {real}"
            await asyncio.sleep(1)
        estate.expect("X3", True, f"{site}'s hosts have only the {real} real VMs")
        bare = (await client.succeed("ls", site, "--unprotected"))["flocks"]
        found = {it["name"] for it in bare if it["unprotected"] != "late"}
        expected = {it.name for it in estate.of("streams") if it.site == site}
        estate.expect("J5", found == expected, bare)
    await operators.haunt_clones(estate)


async def _nodes(client: Client, site: str) -> list[dict[str, int]]:
    return list((await client.succeed("node", "ls", site))["nodes"])


async def _read_logs(estate: Estate, client: Client) -> None:
    for site in SITES:
        words = ("audit", site, "--credential", "(restart)", "--limit", "1000")
        for it in (await client.succeed(*words))["entries"]:
            details = f"{it['path']} {it['details']}"
            estate.record.add(Restart(site, it["project"], details, seconds(it["at"])))
        jobs, page = [], await client.succeed("job", "ls", site)
        jobs += page.pop("jobs")
        while page.get("next"):
            page = await client.succeed("job", "ls", site, "--after", page["next"])
            jobs += page.pop("jobs")
        estate.record.add(Jobs([it["snapshot"] for it in jobs if it["kind"] == "copy"]))


async def _remove_everything(estate: Estate, client: Client) -> None:
    async def remove(by: Client, flock: Flock) -> None:
        await by.succeed("protect", *flock.at(flock.site), "--off")
        await by.succeed("stop", *flock.at(flock.site), "--force")
        for site in (flock.site, other(flock.site)):
            while True:
                call = await by.answer("rm", *flock.at(site), "--yes")
                if call.ok or call.reply["code"] == "not_found":
                    break
                await asyncio.sleep(1)

    await _each(estate, sorted(estate.flocks, key=lambda it: it.project == "locked"), remove)
    for site in SITES:
        while stored := (await client.succeed("status", site))["stored_bytes"]:
            cycle = await client.succeed("gc", site)
            client.last_error = f"{site} still stores {stored} bytes: {cycle}"
            await asyncio.sleep(1)
        promises = "G2 X3 V4" if estate.of("plain") else "G2"
        estate.expect(promises, True, f"{site} stores nothing")


async def _play(estate: Estate, lab: Lab, duration: float, long: bool) -> None:
    client = estate.client("run")
    await _set_up(estate, client)
    for site in SITES:
        estate.spawn(operators.watch(estate, site))
        for flock in estate.flocks:
            estate.spawn(Guest(estate, flock, site, flushes_all=long).run())
    await operators.reopened(client, estate.flocks, "", 1)
    for flock in estate.of("drill"):
        while not names(await estate.shown(client, flock, "west")):
            await asyncio.sleep(1)
    plain = estate.of("plain")
    asyncio.get_running_loop().call_later(duration, estate.world.calm.set)

    async def lift_lock() -> None:
        await estate.world.calm.wait()
        await estate.client("lock").succeed("project", "set", "west", "locked", "--lock", "none")
        estate.record.add(Count("lock lifted", time.time()))

    await asyncio.gather(
        *(faults.break_nodes(estate, lab, site, not long) for site in SITES),
        faults.break_link(estate, lab),
        *(operators.collect(estate, site) for site in SITES),
        *(operators.audit(estate, f"auditor {n}") for n in range(3)),
        operators.restore(estate, plain[:4]),
        operators.move(estate, plain[4:7]),
        operators.undermine(estate, plain[7:11]),
        operators.drill(estate, lab, backwards=not long),
        operators.rehearse(estate),
        operators.pick_locks(estate),
        operators.crowd_quota(estate),
        operators.change_schedules(estate, flushes_all=long),
        lift_lock(),
    )
    await _read_everything(estate, client)
    await _read_logs(estate, client)
    await _remove_everything(estate, client)


async def _play_streams(estate: Estate, lab: Lab, duration: float) -> None:
    """With nothing else to do, the guests write fast enough to outrun the syncs."""
    client, site = estate.client("run"), "east"
    estate.flocks += [Flock("streams", f"stream-{n}", STREAM) for n in range(3)]
    await _each(estate, estate.flocks, lambda by, it: estate.load(by, it, site))
    await client.succeed("protect", *estate.flocks[0].at(site), "--every", "5s", "--keep-last", "2")
    estate.spawn(operators.watch(estate, site))
    for flock in estate.flocks:
        estate.spawn(Guest(estate, flock, site, flushes_all=False).run())
    asyncio.get_running_loop().call_later(duration, estate.world.calm.set)
    await asyncio.gather(
        faults.break_streams(estate, lab),
        operators.collect(estate, site),
        operators.audit(estate, "auditor", pause=1),
    )
    await _reopen(estate, client)
    await _remove_everything(estate, client)


async def record(estate: Estate, duration: float, limit: float, load: str) -> None:
    lab, totals = Lab(Client(estate.world, "lab")), Counter[str]()
    try:
        await lab.up()
        for node in lab.nodes():
            estate.spawn(_count(node, totals))
        playing = asyncio.create_task(
            _play_streams(estate, lab, duration)
            if load == "streams"
            else _play(estate, lab, duration, long=load == "long")
        )
        has_ended = (await asyncio.wait([playing], timeout=limit))[0]
        waits = [f"{it.name}: {it.doing}: {it.last_error}"[:600] for it in estate.clients]
        (estate.world.folder / "clients.txt").write_text("\n".join(waits))
        if has_ended:
            playing.result()
        estate.record.add(Count("reached its end", bool(has_ended)))
        for task in estate.background:
            if task.done():
                task.result()
    finally:
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(0.5)
        lab.note_crashes()
        crashes = estate.world.history.all(Crash)
        estate.expect("S22", not crashes, crashes)
        for name, value in (totals | Counter({"bytes that gc freed": estate.collected})).items():
            estate.record.add(Count(name, value))
        await lab.down()
