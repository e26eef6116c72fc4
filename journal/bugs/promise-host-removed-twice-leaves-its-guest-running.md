# A host that is removed twice leaves its first guests running

**Open.** Seen once by a tester, a model, and then reproduced. A host is removed by force, joins again with a new key, and is removed again without having been started. When it is started it exits, and its old guest runs on.

**Cause.** A removed node [kills only launches that name its key](loss-removed-node-kills-successors-guests.md), and these name its predecessor's.

**Not tried.** Killing launches that are older than the node's key. Only files' dates could tell, and a wrong one would kill a successor's guests.

**Test.** The case of this name, which is expected to fail.
