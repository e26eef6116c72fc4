# `libvirt` printed nothing if one VM was stopped

Found by a tester, a model. After `stop --vm`, `libvirt SITE:FLOCK` said that the disks were not served, and advised a `launch` that would start that VM.

**Cause.** Any VM with no host failed the whole command.

**Fix.** It leaves those out, unless none of the VMs that were asked for has a host.

**Test.** The case of this name.

**Cost.** None.
