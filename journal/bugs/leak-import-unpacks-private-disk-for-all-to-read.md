# An import unpacked a private image for all to read

Found by a tester, a model. Any local account could read the temporary copy of a compressed image. The first Ctrl-C did nothing meanwhile, and the second left the copy behind.

**Cause.** `tempfile` makes files private, but not folders. The import listened for the signal only while it uploaded.

**Fix.** The folder has mode 0700, as has that of `qemu-nbd`'s socket. An interruption deletes it at any step.

**Left.** A killed import still leaves its copy, which only its owner can read.

**Test.** The case of this name. **Cost.** None.
