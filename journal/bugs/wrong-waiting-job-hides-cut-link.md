# A job that only waited did not show a cut link

Found by a tester, a model. It is the rest of [W3](web-page.md). While the guests shut down, the destination's job said `running` for the whole cut. A queued copy
was stalled to `status`, but not to `job show` or the alert.

**Cause.** A job was stalled only by its own failures, and one that waits tries nothing.

**Fix.** A link node that has heard nothing from a site for 5 s, after failing to reach it, asks its own site's others. If none reaches it, every open transfer
with that site is shown as stalled. No job acts on this.

**Not built.** A probe by each job would load the link with a long queue, and one within `job show` would take seconds.

**Test.** The case of this name.

**Cost.** A link node that has nothing to send may take over a minute to notice, unless `status` or a scrape tries the link sooner.
