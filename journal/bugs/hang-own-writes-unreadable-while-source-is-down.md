# With its source down, an arriving disk could not read its own writes

A tester (a model) found it in [the fix for scattered writes](hang-scattered-writes-stall-arriving-disk.md).

**How it showed.** After its host had restarted, a read of a block that the guest had flushed at the destination waited for the source.

**Cause.** A read does without the source's leaf only if the patches over it are in the cache. That fix tried the site's after a second, but a link that is known to be down fails the read sooner.

**Fix.** A read that fails tries the site's patches too.

**Test.** The case of this name.
