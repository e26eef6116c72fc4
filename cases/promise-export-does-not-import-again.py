# Expected to fail: see the known issues in the README.
"""Every flock that imports can be exported, and the export's flock.toml imports again."""

from client_tools import SMALL, attempt
from cluster import cluster, noise
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        plain, seen = noise(c.scratch / "plain.raw", 1).read_bytes(), []
        (c.scratch / "gpt.raw").write_bytes(plain[:4096] + b"EFI PART" + plain[4104:])
        cases = {
            # The import's own advice for this disk is sector_size = 512 or 4096.
            "sectors": ("db", f'image = "gpt.raw", sector_size = {4096 if CONTROL else 512}'),
            "naming": ("flock.yaml" if CONTROL else "flock.toml", 'image = "plain.raw"'),
        }
        for flock, (vm, disk) in cases.items():
            file = c.scratch / "in.toml"
            file.write_text(
                f'name = "{flock}"\n[[vm]]\nname = "{vm}"\ndisks = [{{ name = "root", {disk} }}]\n'
            )
            if attempt(c, "import", file, "east")[0]:
                assert not CONTROL
                continue
            for words in (
                ("export", f"east:{flock}", c.scratch / flock),
                ("import", c.scratch / flock / "flock.toml", "west"),
            ):
                status, reply = attempt(c, *words)
                if status:
                    seen.append(
                        f"{words[0]} of {flock}: {reply['error'].replace(str(c.scratch), '')[:90]}"
                    )
                    break
        return not seen, "; ".join(seen) or "each export imported again"


conclude(check)
