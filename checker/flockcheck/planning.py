"""An operator who acts on several flocks at once: lists, evacuations, failovers and failbacks."""

import asyncio

from .client import Client
from .flock import Flock, other
from .history import SITES, Json, Planned, Untaken, now
from .workload import Tenant, make_disks

_FLOCKS = 4
KINDS = ("plan", "evacuate", "failover", "failback")


class _Member(Tenant):
    """Its guest writes through every plan, unless the flock is stopped."""

    def __init__(self, client: Client, site: str, shared: range, stem: str) -> None:
        super().__init__(client, site, shared, 0.15, client.random.choice((1, None)))
        self.flock = Flock(client, site, stem)
        self.runs = False
        # The sites that evacuations and failovers took it from, until a failback undoes that.
        self.taken_from: list[str] = []
        self.copied = ""

    @property
    def is_displaced(self) -> bool:
        return other(self.flock.site) in self.taken_from

    def note_taken(self, kind: str, site: str) -> None:
        """A plan of that kind has taken it from that site."""
        if kind == "failback":
            del self.taken_from[self.taken_from.index(other(site)) :]
        elif kind == "plan":
            self.taken_from = []
        else:
            self.taken_from = [*(it for it in self.taken_from if it != site), site]

    async def begin(self) -> None:
        await self.flock.load(make_disks(self.client, self.shared, self.disks))
        await self._switch(True)

    async def end(self) -> None:
        await self._switch(True)
        await self._audit()
        await self.close()
        await self.flock.destroy()

    async def _switch(self, runs: bool) -> None:
        if runs != self.runs:
            await (self._launch() if runs else self._stop())
            self.runs = runs

    async def live_on(self) -> None:
        await self._switch(self.client.random.random() < 0.7)
        if self.runs:
            await self.guest.work(10)

    async def copy_and_live_on(self) -> None:
        """Returns once the copy's site says truly whether the flock runs."""
        flock, standby = self.flock, other(self.flock.site)
        while not (snapshot := await flock.snapshot()):
            await self.client.nap(0.5)
        self.copied = snapshot
        await flock.copy(snapshot)
        await flock.export(standby, snapshot)
        await self.live_on()
        while ((await flock.show(standby))["at_home"] or {}).get("running") != self.runs:
            self.client.last_error = f"{flock.at(standby)} has not heard how the flock runs"
            await self.client.nap(0.2)

    async def judge(self, report: Json, is_due: bool, had_no_fault: bool) -> Planned:
        """Records where one run of a plan has left the flock."""
        flock, before = self.flock, self.flock.site
        row: Json = next((row for row in report["flocks"] if row["flock"] == flock.name), {})
        there = await flock.show(other(before))
        has_moved = there.get("home") == other(before) and there["state"] != "copy"
        state = (there if has_moved else await flock.show())["state"]
        planned = Planned(
            *(report["job"], report["kind"], report["state"], flock.name, row, is_due),
            *(has_moved, self.runs, state in ("running", "unknown")),
            newest_copy=self.copied if report["kind"] == "failover" else "",
            had_no_fault=had_no_fault,
        )
        flock.record(planned)
        if report["kind"] == "failback" and report["from"] == before and not is_due:
            is_named = any(it["flock"] == flock.name for it in report["plan"].get("left_out", []))
            flock.record(Untaken("failback", flock.name, is_named, report["state"] == "done", True))
        return planned

    async def settle(self, planned: Planned, begin: float) -> None:
        """Carries on where the plan's last run has left the flock."""
        flock, before, row = self.flock, self.flock.site, planned.row
        is_failover = planned.kind == "failover"
        if planned.has_moved:
            flock.site = other(before)
            if is_failover:
                await self._read_what_was_left(before)
                flock.begin_timeline(flock.key(self.copied))
            elif row.get("state") == "done":
                flock.note_cut(row["snapshot"], begin)
                flock.note_saved(flock.site, row["snapshot"])
                if self.client.random.random() < 0.3:
                    await flock.remove(before)
                await flock.export(flock.site, row["snapshot"])
            if self.runs and not is_failover:
                await self._forget(self.guest)
            await self.client.once("launch", flock.at(before), "--disks-only", purpose="moved away")
        elif self.runs:
            await self.guest.close()
        if self.runs:
            await self._launch()
            await self.guest.scan()
        await self._thin()

    async def _read_what_was_left(self, site: str) -> None:
        """The old home keeps every write since the copy, in a snapshot of its own."""
        flock, client = self.flock, self.client
        while (await flock.show(site))["state"] != "copy" or any(
            job["flock"] == flock.name for job in await client.open_jobs(site)
        ):
            await client.nap(0.2)
        if self.runs:
            await self._forget(self.guest)
        new = await flock.listed(site) - set(flock.saved[site])
        kept = max((name for name in new if name.startswith("fenced")), default=self.copied)
        flock.note_cut(kept, now())
        flock.note_saved(site, kept)
        await flock.export(site, kept)


class _Bare:
    """A flock that is never copied, at a site that is about to be failed over."""

    def __init__(self, client: Client, site: str, stem: str, failover: list[str]) -> None:
        self.client, self.failover = client, failover
        self.flock = Flock(client, site, stem)
        self.is_excused = False

    async def begin(self, shared: range) -> None:
        await self.flock.load(make_disks(self.client, shared, 1))
        await self._wait_for_standby()

    async def excuse(self) -> None:
        if not self.is_excused:
            await self.client.succeed("protect", self.flock.at(), "--off")
            self.is_excused = True
            await self._wait_for_standby()

    async def _wait_for_standby(self) -> None:
        """What a dry run has once shown, the standby must know through any fault."""
        while True:
            tried = (await self.client.answer(*self.failover, "--dry-run")).reply
            if (row := self._row(tried)) and bool(row["error"]) != self.is_excused:
                return self.judge(tried)
            self.client.last_error = f"the dry run has {self.flock.at()} as {row}"
            await self.client.nap(0.2)

    def _row(self, report: Json) -> Json:
        return next((it for it in report.get("flocks", []) if it["flock"] == self.flock.name), {})

    def judge(self, report: Json) -> None:
        command = report.get("kind", "dry run")
        is_named = bool(self._row(report))
        is_content = report.get("ready", report.get("state") == "done")
        self.flock.record(Untaken(command, self.flock.name, is_named, is_content, self.is_excused))


def _list_file(client: Client, site: str, members: list[_Member]) -> str:
    text = f'from = "{site}"\nto = "{other(site)}"\n'
    for index, member in enumerate(members):
        after = [it.flock.name for it in members[:index] if client.random.random() < 0.4]
        text += f'[[move]]\nflock = "{member.flock.name}"\nafter = {after}\n'
        text += "force = true\nkeep_stopped = true\n"
    path = client.world.folder / f"{client.world.name('plan')}.toml"
    path.write_text(text)
    return str(path)


async def _repeat(client: Client, command: list[str], earlier: Json, bare: _Bare | None) -> Json:
    """Runs a plan again. A flock that it skips keeps its earlier row."""
    report = await client.job((await client.succeed(*command, "--detach"))["job"])
    if bare:
        bare.judge(report)
    rows = {row["flock"]: row for row in earlier["flocks"]}
    for row in report["flocks"]:
        if row["state"] != "skipped":
            rows[row["flock"]] = rows.get(row["flock"], {}) | row
    return report | {"flocks": list(rows.values())}


async def _plan(
    client: Client, kind: str, members: list[_Member], stem: str, shared: range
) -> None:
    choices, bare = client.random, None
    fitting = [it for it in members if kind != "failback" or it.is_displaced]
    if not fitting:
        return
    site = choices.choice(fitting).flock.site
    due = [it for it in fitting if it.flock.site == site]
    command = ["site", kind, site, other(site), "--force", "--match", f"{stem}-*"]
    if kind == "plan":
        due = choices.sample(due, choices.randint(1, len(due)))
        command = ["plan", "run", _list_file(client, site, due)]
    elif kind == "failover":
        await asyncio.gather(*(it.copy_and_live_on() for it in due))
        command += ["--even-if-up"]
        bare = _Bare(client, site, stem, command)
        await bare.begin(shared)
        if choices.random() < 0.5:
            await bare.excuse()
    else:
        command += ["--when", choices.choice(("ready", "ready", "complete"))]
    begin = now()
    job = (await client.succeed(*command, "--detach"))["job"]
    if choices.random() < 0.25:
        await asyncio.sleep(choices.uniform(0, 0.3))
        await client.answer("job", "cancel", job)
    report, had_no_fault = await client.job(job), False
    if bare:
        bare.judge(report)
    gives_up = report["state"] == "cancelled" and choices.random() < 0.5
    while True:
        left = await asyncio.gather(*(it.judge(report, it in due, had_no_fault) for it in members))
        if report["state"] == "done" or gives_up or had_no_fault:
            break
        await client.nap(0.5)
        if bare:
            await bare.excuse()
        if had_no_fault := client.world.calm.is_set():
            await client.world.unharmed()
            await asyncio.gather(*(client.healthy(it) for it in SITES))
        report = await _repeat(client, command, report, bare)
    if bare:
        await bare.flock.destroy()
    await asyncio.gather(*(it.settle(at, begin) for it, at in zip(members, left, strict=True)))
    for member in due:
        if member.flock.site != site:
            member.note_taken(kind, site)


async def run(client: Client, shared: range) -> None:
    world, site = client.world, client.random.choice(SITES)
    stem = world.name("fleet")
    members = [_Member(client, site, shared, stem) for _ in range(_FLOCKS)]
    await asyncio.gather(*(it.begin() for it in members))
    kinds = client.deal(list(KINDS))
    while not world.calm.is_set():
        await asyncio.gather(*(it.live_on() for it in members))
        await _plan(client, next(kinds), members, stem, shared)
        world.actions_done += 1
    await asyncio.gather(*(it.end() for it in members))
