"""A site west with two link nodes, of which w1 is to stop while a flock crosses the link."""

from dataclasses import dataclass

from nbd import Disk
from partitioned_sites import ALL
from sites_by_hand import Sites


@dataclass
class Reader:
    disk: Disk
    image: bytes

    def reads(self, mib: int) -> bool:
        try:
            return self.disk.read(mib << 20, 4096) == self.image[mib << 20 :][:4096]
        except OSError:
            return False


def found(sites: Sites) -> None:
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link", "w2": "catalog,link", "w3": "catalog,storage,host"})


def judge_stop(sites: Sites, reader: Reader, is_spare: bool) -> tuple[bool, str]:
    """`ok-to-stop` may refuse w1 unless it is spare. If it does not, reads must go on without w1."""
    may_stop, said = sites.attempt("node", "ok-to-stop", "west", "w1")
    if not may_stop:
        return not is_spare, f"ok-to-stop refused: {said}"
    sites.stop("w1")
    reader.disk.sock.settimeout(30)
    has_read = reader.reads(40)
    return has_read, (
        f"w1 was safe to stop; the next read {'worked' if has_read else 'had no answer in 30 s'}"
    )
