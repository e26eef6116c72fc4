# Expected to fail: see the known issues in the README.
"""An ordinary word of any script is a valid name, also where the script writes it with combining signs."""

from client_tools import SMALL, attempt
from cluster import cluster
from verdict import CONTROL, conclude

WITH_SIGNS = {"Hindi": "सर्वर", "Thai": "ฐานข้อมูล", "Tamil": "சேவையகம்"}
WITHOUT = {"Hindi": "सेवा", "Thai": "ระบบ", "Tamil": "சேவை"}


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        refused = []
        for language, word in (WITHOUT if CONTROL else WITH_SIGNS).items():
            file = c.scratch / "f.toml"
            file.write_text(
                f'name = "{language}"\n[[vm]]\nname = "{word}"\ndisks = [{{ name = "d", size = "1MiB" }}]\n',
                "utf-8",
            )
            status, reply = attempt(c, "import", file, "east")
            if status and "not a valid name" not in reply["error"]:
                raise RuntimeError(reply["error"])
            refused += [language] * bool(status)
        return not refused, f"plain words refused as names: {', '.join(refused) or 'none'}"


conclude(check)
