# A comment in a domain's XML lifted its card's filter

Found by a model. `sed` took a `<filterref>` in a comment for the card's own.

**Cause and fix.** See [domain XML by a parser](../domain-xml.md).

**Test.** The case of this name.
