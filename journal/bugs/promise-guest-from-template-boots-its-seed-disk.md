# A guest from a template boots its seed disk

**Found by** a tester (a model). It ran, and never reached its root disk.

**Cause.** The seed's first sector has a jump and the boot signature.

**Fix.** A FAT volume that is labelled `cidata` is not bootable. That also covers the seeds that exist.

**Test.** The case of this name.
