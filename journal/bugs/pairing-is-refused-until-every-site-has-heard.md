# A new site joins only once all have stored it

It guards [the list of sites](../list-of-sites.md): the refusal and its way out, a witness that is two pairings away, a refusal that leaves nothing behind, and a restore.

**Test.** The case of this name.
