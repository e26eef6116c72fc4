"""Of several imports at once under one request id, each is told that it is done.

They begin a little apart, so that some still upload when one commits. In the control each waits for the last."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import Sites, main

ROUNDS, TWINS = 6, 4


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def load(name: str, delay: float) -> tuple[bool, object]:
        time.sleep(delay)
        return s.attempt("import", "f.toml", "east", "--request-id", name, timeout=300)

    s.site("east", {"e1": "catalog,link,storage"})
    errors = []
    for name in (f"f{number}" for number in range(ROUNDS)):
        (s.home / "a.raw").write_bytes(os.urandom(8 << 20))
        disks = 'disks = [{ name = "root", image = "a.raw" }]'
        (s.home / "f.toml").write_text(f'name = "{name}"\n[[vm]]\nname = "a"\n{disks}\n')
        with ThreadPoolExecutor(1 if control else TWINS) as pool:
            answers = pool.map(load, [name] * TWINS, [0.02 * it for it in range(TWINS)])
            errors += [said for is_done, said in answers if not is_done]
    return not errors, f"{len(errors)} of {ROUNDS * TWINS} imports failed: {errors[:3]}"


main(trial)
