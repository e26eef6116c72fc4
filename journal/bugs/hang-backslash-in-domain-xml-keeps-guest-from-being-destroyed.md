# A backslash in a domain's XML kept it from being destroyed

**Found by** a tester (a model) of public reports and outside assumptions.

**How it showed.** With `CORP\chris` in the description, the domain outlived `stop --force`, and the next `launch` failed.

**Cause.** The QEMU hook passed the XML through `echo`, which dash ends at `\c`.

**Fix.** The packaged hooks pass on what `virsh` prints with `printf`.

**Test.** `cases/guests/hang-backslash-in-domain-xml-keeps-guest-from-being-destroyed.py`.

**Cost.** None.
