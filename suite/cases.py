"""Finds the cases, which lie in one folder for each area of the product."""

import functools
import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CASES = ROOT / "cases"
AREAS = {
    "homes": "Which site may run a flock: failover, promotion, plans and pairing",
    "catalog": "The catalog and a site's nodes: voters, backups, restores and joins",
    "moves": "Moves, copies and schedules, the link, and disks that are still arriving",
    "guests": "Guests and hosts: launch, stop, hooks, libvirt and live moves",
    "disks": "Guests' disks: writes, journals, snapshots, imports and exports",
    "storage": "Chunks and storage nodes: repair, collection, and full or bad disks",
    "tenants": "Projects, quotas, credentials, locks and the audit log",
}
GUEST_MODULES = {"real_guests", "bios_disks", "own_libvirt", "web_page"}
OPEN = "# Expected to fail"


@dataclass(frozen=True)
class Case:
    path: Path
    text: str

    @staticmethod
    def read(path: Path) -> "Case":
        return Case(path.resolve(), path.read_text())

    @property
    def name(self) -> str:
        return self.path.stem

    @property
    def area(self) -> str:
        return self.path.parent.name

    @property
    def is_open(self) -> bool:
        return self.text.startswith(OPEN)

    @property
    def seconds(self) -> int:
        """What a long case says that it takes, and 0 for any other."""
        takes = re.search(r"^# Takes (\d+) minutes", self.text, re.M)
        return 60 * int(takes[1]) if takes else 0

    @property
    def needs_calm(self) -> bool:
        """It boots an emulated guest, or times something."""
        times = re.search(r"time\.(monotonic|perf_counter|time)\(", self.text)
        return bool(times) or not GUEST_MODULES.isdisjoint(modules_of(self.text))

    @property
    def needs_last_release(self) -> bool:
        return "last_release" in modules_of(self.text)

    @property
    def needs_newer_qemu(self) -> bool:
        return "newer_qemu" in modules_of(self.text)

    @property
    def needs_iscsi_tools(self) -> bool:
        return "iscsi_tools" in modules_of(self.text)


@functools.cache
def modules_of(text: str) -> frozenset[str]:
    """Those of cases/lib that a script imports, at any depth."""
    found: set[str] = set()
    texts = [text]
    while texts:
        for name in re.findall(r"^(?:from|import) (\w+)", texts.pop(), re.M):
            if name not in found and (path := CASES / "lib" / f"{name}.py").exists():
                found.add(name)
                texts.append(path.read_text())
    return frozenset(found)


def every_case() -> list[Case]:
    """Also those that were dropped straight into cases/."""
    folders = [CASES, *(CASES / area for area in AREAS)]
    return [Case.read(path) for folder in folders for path in sorted(folder.glob("*-*.py"))]


def named(word: str) -> list[Case]:
    """The cases that an area, a path or a bare name stands for. Empty if there are none."""
    path = Path(word)
    if word in AREAS or path.is_dir():
        folder = CASES / word if word in AREAS else path
        return [Case.read(case) for case in sorted(folder.glob("*-*.py"))]
    name = f"{word.removesuffix('.py')}.py"
    places = [
        path.with_name(Path(name).name),
        CASES / name,
        *(CASES / area / name for area in AREAS),
    ]
    return [Case.read(place) for place in places if place.is_file()][:1]
