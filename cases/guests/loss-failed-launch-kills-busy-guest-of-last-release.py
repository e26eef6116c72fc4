"""A `launch --vm` that fails does not kill a guest of the last release, whose QEMU has yet to answer a restarted agent.

In the control that QEMU is not paused."""

from busy_monitor import trial
from last_release import last_release
from real_guests import killing_qemus
from sites_by_hand import main

main(killing_qemus(trial), last_release())
