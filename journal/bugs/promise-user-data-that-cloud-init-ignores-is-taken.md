# User data that cloud-init ignores is taken

**Found by** a tester (a model). A file that began with `#cloud-init` was launched.

**Cause.** Any `#cloud-…` was accepted, and a MIME version on any line.

**Fix.** The beginnings are cloud-init's own, in any case. A MIME version counts only in a message's head.

**Test.** The case of this name.
