# An export to `out/VM/` deleted the files of one that was running to `out/`

Found by a tester, a model, in [the fix that tidies up after killed exports](leak-killed-export-leaves-hidden-images.md). The first export failed, and blamed space and permissions.

**Cause.** An export locks its top folder, but also writes one level below.

**Fix.** A folder's partial files are deleted only if no other export runs in it or in its parent. A lock in each VM's folder lost, since it takes a descriptor for each VM.

**Test.** The case of this name.

**Cost.** None measured.
