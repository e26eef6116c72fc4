# A stolen backup collected the operator's token

**Found by** the model that fixed [the removed machine](leak-authority-key-outlasts-removal.md), looking for the same mistake elsewhere. A plain HTTPS server with a certificate from the backup was listed in `urls`, as a removed link node would be.

**Cause.** The command line trusted the authority alone.

**Fix.** It asks the site's other API nodes about a key before it sends the token. [Enrolled keys](../enrolled-keys.md) has the design, the failed attempts, the cost and what is left.

**Test.** The case of this name.
