# A damaged template stopped collection while `status` was ok

A tester (a model) found it. A restore brought back a template whose data had been collected.

**Cause.** The survey after a loss looked only at flocks.

**Fix.** After each loss, a link node fetches what each template lacks from the paired sites, and `status` names those that stay damaged.

**Test.** The case of this name.
