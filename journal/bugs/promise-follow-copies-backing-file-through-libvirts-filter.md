# Following copies a backing file through libvirt's filter

**Found by** a tester (a model). The same as with `-drive copy-on-read=on`.

**Cause.** The drive's top node was exported, and under libvirt that is the `copy-on-read` filter.

**Fix.** The node below the filter is exported. The bitmaps stay on the top.

**Test.** The case of this name.
