# A first source freed what a third site was fetching

Found by a tester (a model) of the [needs](../needs.md). The middle site had passed its holes on, and was then restored to a time before them.

**Cause.** The source asked only the site that it had sent to, and only that site knew which job had left the holes.

**Fix.** A site that is sent holes copies the record of their job, and a source asks each paired site that answers. That alone failed the case, because a job whose destination had been restored left no need at all. It now does.

**Test.** `cases/moves/loss-first-source-frees-what-third-site-fetches-once-middle-is-restored.py`.

**Cost.** One more call when holes first come to a site. A third site that is silent while the middle one has forgotten is still not waited for.
