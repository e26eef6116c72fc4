"""The course of one run: trials, load under faults, calm, and a last look."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial

from . import changing, faults, planning, races, restoring, rules, standing, trials, workload
from .client import Client, World
from .cluster import Cluster
from .history import SITES, VERSION, CutShort, Dropped, Saved, Start, Stuck, now
from .machines import Machines
from .processes import Processes

Work = Callable[[Client], Coroutine[None, None, None]]
_PLANNERS = 2


@dataclass
class Options:
    seconds: float
    overtime: float
    patience: float
    limit: float | None
    stop_early: bool
    fast_link: bool
    only: list[str] | None
    restores: int
    plans: bool


class Actors:
    def __init__(self, world: World) -> None:
        self.world = world
        self.tasks: dict[asyncio.Task[None], Client] = {}

    def start(self, name: str, work: Work) -> None:
        client = Client(self.world, name)
        self.adopt(client, work(client))

    def adopt(self, client: Client, work: Coroutine[None, None, None]) -> None:
        self.tasks[asyncio.create_task(work)] = client

    async def finish(self, patience: float) -> bool:
        done, late = await asyncio.wait(
            self.tasks, timeout=patience, return_when=asyncio.FIRST_EXCEPTION
        )
        for task in done:
            task.result()
        for task in late:
            client = self.tasks[task]
            self.world.history.add(Stuck(client.name, client.doing, client.last_error))
        self.tasks.clear()
        if late:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(_verify_all(Client(self.world, "inquest")), patience)
        return not late


async def _verify_all(client: Client) -> None:
    """Tells work that is stuck for lost chunks from work that is only stuck."""
    history = client.world.history
    kept = {f"{saved.site}:{saved.key}" for saved in history.all(Saved)}
    for snapshot in kept - {f"{drop.site}:{drop.key}" for drop in history.all(Dropped)}:
        await client.once("verify", snapshot)


async def record(world: World, cluster: Cluster | None, options: Options) -> None:
    kinds = faults.kinds(isinstance(cluster, Machines), options.seconds) if cluster else []
    kinds = [] if options.restores else options.only or kinds
    epoch = time.time() - now()
    start = Start(VERSION, world.seed, bool(cluster), kinds, epoch, options.restores, options.plans)
    world.history.add(start)
    if not cluster:
        await _within_limit(world, None, options)
        return
    try:
        await asyncio.wait_for(cluster.up(), 2 * options.patience)
        await _within_limit(world, cluster, options)
        cluster.note_crashes()
    finally:
        await cluster.down()


async def _within_limit(world: World, cluster: Cluster | None, options: Options) -> None:
    try:
        async with asyncio.timeout(options.limit) as limit:
            await _phases(world, cluster, options)
    except BaseException:
        world.history.add(CutShort(now()))
        if not limit.expired():
            raise


async def _phases(world: World, cluster: Cluster | None, options: Options) -> None:
    actors, collectors = Actors(world), Actors(world)
    try:
        for site in SITES:
            actors.start(f"first look at {site}", partial(_first_look, site=site))
        if not await actors.finish(options.patience):
            return
        for site in SITES:
            collectors.start(f"collector of {site}", partial(workload.collect, site=site))
        if options.restores:
            assert isinstance(cluster, Processes)
            for number in range(options.restores):
                if not await _restore(actors, cluster, options, number):
                    return
            return
        has_trials = not (options.only or options.plans)
        if cluster and has_trials and not await _trials(actors, cluster, options):
            return
        if not await _load(actors, cluster, options):
            return
        world.calm.set()
        if not cluster:
            print(f"load has ended at {time.time():.0f}", flush=True)
        if await actors.finish(options.patience):
            if not cluster:
                print(f"all was read back and deleted at {time.time():.0f}", flush=True)
            for task in collectors.tasks:
                task.cancel()
            await _look_at_space(actors, options)
    finally:
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            for other in others:
                other.cancel()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait(others, timeout=1)


async def _trials(actors: Actors, cluster: Cluster, options: Options) -> bool:
    # Machines are slow, and only one of the trials has anything to gain from them.
    for trial in (trials.resume,) if isinstance(cluster, Machines) else trials.ALL:
        actors.start(f"trial {trial.__name__}", partial(trial, cluster=cluster))
        if not await actors.finish(options.patience):
            return False
    if options.fast_link and isinstance(cluster, Processes):
        await cluster.widen_link()
        actors.start("trial on a fast link", partial(_once_at_speed, cluster=cluster))
        if not await actors.finish(options.patience):
            return False
    if options.stop_early and rules.violations(actors.world.history):
        return False
    return await _look_at_space(actors, options)


async def _once_at_speed(client: Client, cluster: Cluster) -> None:
    for site in SITES:
        await workload.send_freight(client, site)
    await trials.once(client, cluster)


def _start_clients(actors: Actors, cluster: Cluster | None, options: Options) -> None:
    world = actors.world
    shared = world.numbers(15 * world.load.run_blocks[1])
    if options.plans:
        for number in range(_PLANNERS):
            actors.start(f"planner {number}", partial(planning.run, shared=shared))
        return
    actions = workload.deal_actions(Client(world, "actions"))
    for number, (home, rest) in enumerate(world.load.tenants):
        tenant = partial(workload.tenant, site=home, shared=shared, rest=rest, actions=actions)
        actors.start(f"tenant {number}", tenant)
    actors.start("churn", partial(workload.churn, shared=shared))
    if isinstance(cluster, Processes):
        actors.start("protected", partial(standing.protected, shared=shared))
        actors.start("changing", partial(changing.run, shared=shared))
        actors.start("live", partial(standing.live, cluster=cluster))
    for site in SITES if options.fast_link else ():
        actors.start(f"freight from {site}", partial(workload.freight, site=site))


async def _load(actors: Actors, cluster: Cluster | None, options: Options) -> bool:
    """Runs load and faults until the time is up. False if the run should end here."""
    world = actors.world
    _start_clients(actors, cluster, options)
    end = now() + options.seconds
    deck = faults.Deck(Client(world, "deck"), world.history.all(Start)[0].faults)
    if cluster:
        actors.start("link faults", partial(faults.break_link, cluster=cluster))
        for site in SITES:
            work = partial(faults.break_nodes, cluster=cluster, site=site, deck=deck)
            actors.start(f"faults at {site}", work)
    else:
        print(f"load has begun; end your faults by {time.time() + options.seconds:.0f}", flush=True)
    latest = end + options.overtime
    while now() < latest:
        if now() >= end:
            if not (missing := races.missing(world.history)):
                break
            deck.owed = races.dealt_in_vain(world.history, missing)
        await asyncio.sleep(5)
        for task in actors.tasks:
            if task.done():
                task.result()
        if options.stop_early and rules.violations(world.history):
            return False
    return True


async def _restore(actors: Actors, cluster: Processes, options: Options, number: int) -> bool:
    world, turn = actors.world, actors.world.seed + number
    operator = Client(world, f"operator {number}")
    site = operator.random.choice(SITES)
    disaster = restoring.Disaster(operator, cluster, site, hasty=bool(turn % 2))
    world.calm = asyncio.Event()
    shared = world.numbers(15 * world.load.run_blocks[1])
    actions = workload.deal_actions(Client(world, f"actions {number}"))
    # A restore treats flocks of one disk and of several differently.
    for home, disks in itertools.product(SITES, (1, None)):
        client = Client(world, f"tenant {number}.{len(disaster.tenants)}")
        disaster.tenants.append(tenant := workload.Tenant(client, home, shared, 0.08, disks))
        actors.adopt(client, tenant.work(actions))
    actors.start(f"churn {number}", partial(workload.churn, shared=shared))
    actors.adopt(operator, disaster.live())
    if not await actors.finish(options.overtime + options.patience):
        return False
    async with world.collecting[site]:
        for stage in (disaster.strike, disaster.mend):
            actors.adopt(operator, stage())
            if not await actors.finish(options.patience):
                return False
    return await _look_at_space(actors, options)


async def _first_look(client: Client, site: str) -> None:
    await client.healthy(site, purpose="at first")
    await client.succeed("ls", site, purpose="flocks at first")


async def _look_at_space(actors: Actors, options: Options) -> bool:
    for site in SITES:
        actors.start(f"space at {site}", partial(_free_space, site=site))
    return await actors.finish(options.patience)


async def _free_space(client: Client, site: str) -> None:
    """Everything has been deleted. The manual gives collection three cycles to free it."""
    await client.healthy(site)
    # A fold that a fault cut short keeps its hold for a minute.
    while hold := (await client.succeed("gc", site))["blocked_by"]:
        client.last_error = f"collection at {site} is blocked by {hold}"
        await client.nap(1)
    for _ in range(3):
        await client.succeed("gc", site, purpose="last gc")
    await client.healthy(site, purpose="emptied")
    await client.succeed("ls", site, purpose="flocks left")
    # This also says who else keeps any space that is left.
    await client.succeed("job", "ls", site, purpose="jobs left")
