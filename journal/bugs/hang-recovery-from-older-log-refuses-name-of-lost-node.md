# `site recover` both demands and refuses a node's name

**Found by** a tester (a model) of the operator's tools. A lost storage node had joined after the surviving log's end. Without its name in `--lost` the command waited for it, and with it the command said that the site had no such node.

**Cause.** Names were checked against the log, while fencing follows the newest roster.

**Fix.** They are checked only when the log has every confirmed change.

**Tests.** The case of this name, and `hang-recovery-wants-and-refuses-name-of-newer-node`.

**Cost.** A recovery that begins a new epoch passes over a mistyped name. It still refuses if it needs the node that was meant.
