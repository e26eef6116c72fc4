"""Under the QEMU hook and QEMU 9 or later, `virsh save` and `restore` still work for a domain whose live move was
cancelled. In the control there is no move."""

from spoilt_move import save_after
from verdict import conclude

conclude(lambda: save_after(lambda c, _, job: c.run("job", "cancel", job)))
