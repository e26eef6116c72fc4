# A partner that was down never followed a site to its new machine

**Found by** a tester (a model) in the new [enrolled keys](../enrolled-keys.md). After a join, a drain and a removal, the partner refused the site's only link node. No release has this bug.

**Cause.** A link node collected signatures only from running nodes, and the partner knew none of those.

**Fix.** It also shows the [reference from its join](loss-rebuilt-site-does-not-hear-lock-that-newer-node-keeps.md). The partner's check is unchanged.

**What is left.** If the partner missed the signer's join too, and knows no running node, the sites need `site pair` again.

**Test.** The case of this name.
