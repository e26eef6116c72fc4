# A removed node killed the guests of the node that had its run folder

Found by a tester, a model. A machine had joined again under another name, with the same run folder. The old node was
started by mistake, learnt that it was removed, and killed the new node's guest.

**Cause.** [The fix for a removed host's guests](promise-removed-host-leaves-its-guests-running.md) took every launch in the
run folder for the node's own. An agent that starts has always done the same with launches that it is not assigned.

**Fix.** Each launch's folder names its node's key and its agent's process (`agent/owner.rs`). A removed node kills only
launches with its key. An agent that starts leaves those of another node whose agent is running.

**What lost.** The node's name or data folder, which its successor may have too. One owner for the whole run folder,
which is wrong while two nodes use it. A lock on the folder, which is not held while the successor restarts.

**Test.** `cases/guests/loss-removed-node-kills-successors-guests.py`.

**Cost.** One small file for each launch. A launch that no agent of 0.7.0 has served names no owner. Its QEMU is known by
its console's path, but one that a hook started [was left running](promise-removed-host-spares-hooked-guest-of-last-release.md). A member that is started while
the other node's agent is down still takes the folder over, since that is just what a successor does.
