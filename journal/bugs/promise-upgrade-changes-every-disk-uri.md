# A `--disks-only` VM that runs through the upgrade gets a new URI

Found by the tester `writers`, a model. A flock ran through the upgrade from 0.6.0, and its QEMU came back and quit cleanly.
After a plain `stop` and `launch` every VM had a new URI, also one that no client had dialled. This is not fixed, and is
the price of [keeping a socket only on evidence](../who-may-dial-again.md).

**Cause.** An agent of 0.6.0 records only whether somebody is connected at the moment. These histories leave the same
folder and the same catalog record:

| Under 0.6.0 | After the upgrade | Is the socket safe to keep? |
|---|---|---|
| Nobody dials | Nobody dials | Yes |
| A hypervisor dials, and loses its connection | It stays idle | No |

So do these:

| Under 0.6.0 | After the upgrade | Is the socket safe to keep? |
|---|---|---|
| A QEMU is connected | It comes back and quits | Yes |
| A QEMU is connected | It stays idle, and another QEMU looks at the disk and quits | No |

A rule that kept the socket in the first row of a table would keep it in the second, and let two hypervisors write one
disk. So the new agent retires it, once. Stopping the flock before its host is upgraded keeps its URIs, and domains that
the hooks start need nothing.

<!-- area: guests -->
