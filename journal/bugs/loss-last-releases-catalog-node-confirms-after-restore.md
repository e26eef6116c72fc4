# A lost catalog node that returns on 0.6.0 confirms changes

**Open.** Suspected from the code, and shown by a model that was fixing [the same on 0.7.0](loss-returning-catalog-node-confirms-before-it-hears.md).

**Why it stays.** A lone voter on 0.6.0 serves without having called any other node, so nothing in a later release can come first. Its hosts
[get no journal](loss-last-releases-host-writes-on-after-restore.md) from upgraded storage nodes. Storage nodes still on 0.6.0 make one for any member.

**Test.** The case of this name, expected to fail. Its control upgrades the node before it starts, and passes.

<!-- area: catalog -->
