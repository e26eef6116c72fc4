# A comment in a domain's XML left a domain that no stop ended

Found by a model. The monitor's arguments landed inside the comment, so the hook did not know its domain.

**Cause and fix.** See [domain XML by a parser](../domain-xml.md).

**Test.** The case of this name.
