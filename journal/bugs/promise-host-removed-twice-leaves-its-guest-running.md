# A host that was removed twice left its first guests running

Seen once by a tester, a model, and then reproduced. A host was removed by force, joined again with a new key, and was removed again without having been started. When it was started it exited, and its old guest ran on.

**Cause.** A removed node [kills only launches that name its key](loss-removed-node-kills-successors-guests.md), and these named its predecessor's.

**Fix.** A launch's folder names its node's site and name too. A join that succeeds shows that any other key of that name was removed, so `node join` enters the new key in such folders as their heir. A removed node also ends the launches that it is heir to. An agent that serves a launch strikes the heir out.

**Not taken.** Killing launches that are older than the node's key. Only files' dates could tell, and a wrong one would kill a successor's guests.

**Test.** The case of this name.

**Left as it was.** A machine that joins under another name inherits nothing, since the earlier node may still be a member.
