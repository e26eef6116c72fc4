# A browser that trusted a site trusted it for every website

**Found by** the model that wrote the web page, whose manual warned of it.

**Cause.** The authority has no name constraints, and every node has its key.

**Fix.** `site browser-ca` prints a certificate for the same key that covers only the link nodes' hosts and names under them. It must be imported again after a link node is added. `SITE-ca.pem` stays unconstrained, for [these reasons](../enrolled-keys.md).

**Test.** The case of this name, with OpenSSL. No browser was tried.
