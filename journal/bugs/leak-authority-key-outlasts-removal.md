# A removed machine got back in with the authority's key

**Found by** the model that designed [enrolment](../enrolment.md). A copy of the catalog was restored apart from the site, and signed a new key for a removed node. With that it served the real site's API.

**Cause.** The authority's key is a record that every node can read, and a site admitted any key that it had signed and not revoked.

**Fix.** Only enrolled keys are admitted. A stranger under a removed node's name is told that it was removed. [Enrolled keys](../enrolled-keys.md) has the design, the failed attempts, the cost and what is left.

**Test.** The case of this name.
