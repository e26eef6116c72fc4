# A repeated `site init` ignored a new rack, weight or file

Found by the newcomer tester, a model. It reported success, changed nothing, and named a credential file that it had not
written.

**Cause.** It compared only `node.toml`, which holds neither rack nor weight, and never looked at the file.

**Fix.** A node keeps its rack and weight in `place.json`, and a repeat that differs is refused. So is one whose file
lacks the site.

**Test.** `a_repeat_that_asks_for_something_else_is_refused`.

**Cost.** A playbook that moves the credential file away must name its new place, or skip `site init`. A node of 0.6.0
writes `place.json` at its first start.

<!-- area: catalog -->
