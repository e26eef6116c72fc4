# A node named as its site kept every restored flock waiting

Found by the operator tester, a model. The jobs that confirm the flocks never ran.

**Cause.** A restore gave them to a runner with the site's name, taking it that no node had that name.

**Fix.** It makes up a random name.

**Test.** `cases/catalog/hang-restore-with-node-named-as-site.py`.

**Cost.** None.
