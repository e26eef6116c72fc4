"""A `launch --vm` that fails does not kill another guest, whose QEMU has yet to answer a restarted agent.

In the control that QEMU is not paused."""

from busy_monitor import trial
from real_guests import killing_qemus
from sites_by_hand import main

main(killing_qemus(trial))
