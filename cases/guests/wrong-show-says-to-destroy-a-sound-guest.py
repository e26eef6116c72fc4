"""Once a cut-off guest has been destroyed and launched, `show` no longer says to destroy it, also if an idle reader was cut off too."""

from fenced_guest import destroy, error, fence, launched, writes
from nbd import Disk
from verdict import CONTROL, conclude


def check():
    with launched() as c:
        reader = Disk(c.disks("east:f")[0])
        if CONTROL:
            reader.close()
        fence(c)
        destroy(c)
        c.run("launch", "east:f", "--disks-only")
        is_back, said = writes(c, 20), error(c)
        return is_back and not said, f"it writes: {is_back}; error: {said}"


conclude(check)
