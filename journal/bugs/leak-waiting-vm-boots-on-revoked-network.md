# A VM that waited for its turn booted on a revoked network

Found by a tester, a model. `web` waited for `db`, whose host was down. The network was revoked, the host returned, and `web` booted on the bridge.

**Cause.** Grants were read when QEMU was made. A QEMU that stands by is made at the launch, and may begin hours later.

**Fix.** The agent reads them again before it lets a QEMU run whose state is `prelaunch`, and kills that if one is lacking. The agent's own
state cannot tell: it says "begun" just before the start, and a restart at that moment would skip the check. A guest that was paused by a move is not checked, since it would lose its memory.

**Test.** The case of this name.

**Cost.** A second catalog read for each boot of a guest with cards, outside project `default`.
