# Many small journals took the reserve

Found by a tester (a model) of the room for journals. 200 guests with under 1 MiB each filled a node to the last byte, and no fold could run.

**Cause.** A segment asked for room only once in each MiB.

**Fix.** It asks once in each 64 KiB. Over a thousand segments that all grow by less can still take the smallest reserve.

**Test.** [The case](../../cases/disks/hang-many-small-journals-take-the-reserve.py).
