"""How hard the clients press."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Load:
    # In blocks. The first disk spans several leaves of its map and ends inside one.
    shape: dict[str, int]
    # The least and most blocks in a run of an image's data, and how much longer one of zeros is.
    run_blocks: tuple[int, int]
    sparseness: int
    # Each tenant's first site, and its writers' mean rest in seconds.
    tenants: tuple[tuple[str, float], ...]
    writes_between_actions: tuple[int, int]
    # Beside eight actions of other kinds.
    moves: int
    # A site's next fault waits for this many, so that faults cannot starve the work.
    actions_between_faults: int
    gc_rest_seconds: float
    # How many times longer a client waits between two looks at a job or a site.
    slowness: int
    resumed_blocks: int
    # A slow machine gets this much longer for the intended races to happen.
    overtime_seconds: float


FULL = Load(
    shape={"db/root": 2300, "db/log": 300, "web/root": 1100},
    run_blocks=(20, 200),
    sparseness=1,
    tenants=(("east", 0.01), ("west", 0.03), ("east", 0.1)),
    writes_between_actions=(10, 150),
    moves=3,
    actions_between_faults=0,
    gc_rest_seconds=0,
    slowness=1,
    resumed_blocks=8192,
    overtime_seconds=420,
)
# An emulated core stores about 4 MB a second, and spends 60 ms on a command. This suits six cores.
LIGHT = Load(
    shape={"db/root": 1100, "db/log": 60, "web/root": 130},
    run_blocks=(8, 50),
    sparseness=8,
    tenants=(("east", 0.25), ("west", 0.35), ("east", 0.8)),
    writes_between_actions=(3, 25),
    moves=6,
    actions_between_faults=1,
    gc_rest_seconds=5,
    slowness=6,
    resumed_blocks=2048,
    overtime_seconds=1200,
)
