# A libvirt guest of an old machine type did not boot

Found by a model. QEMU has no generation id for such a machine, and the hook always added one.

**Cause and fix.** See [domain XML by a parser](../domain-xml.md).

**Test.** The case of this name.
