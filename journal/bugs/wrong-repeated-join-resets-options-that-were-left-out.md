# Repeating `node join` reset the rack and other options

**Found by** a tester (a model).

**Cause.** Only a host's options were kept from the node's folder.

**Fix.** All are. See [Repeating a command](../repeating-a-command.md).

**Test.** The case of this name.
