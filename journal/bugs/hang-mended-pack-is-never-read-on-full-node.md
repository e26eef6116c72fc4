# A mended pack was never read on a full node

Found by a tester, a model, on a site's only storage node. A snapshot stayed damaged, and `gc` refused.

**Cause.** Taking in an unread stretch writes its chunks again, which needs room. Collection needed a page in that stretch.

**Fix.** [The change that caused it](hang-damaged-inode-keeps-node-down.md) was undone. When it was made again, those chunks were allowed to use the slack.

**Test.** The case of this name.
