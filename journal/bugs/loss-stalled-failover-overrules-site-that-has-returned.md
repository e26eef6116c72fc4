# A stalled failover overruled a site that had returned

A tester (a model) of plans and protection found it.

**How it showed.** West had no host, so its failover stalled. East returned and its guests wrote. When a host came up, west promoted its old copies.

**Cause.** The old site was asked once, before the plan was recorded, and the promotion was retried without limit.

**Fix.** Each promotion needs 8 s of silence that lasts until its own transaction. If the site answers, the flock fails and stays there.
[What a failover may take](../failover-evidence.md) has the design, and the options that lost.

**Tests.** The case of this name, and `only_a_whole_unbroken_and_recent_silence_shows_that_a_site_is_down`.

**Cost.** A failover whose runner changes, or loses its catalog for 2 s, waits 8 s more. A failover that 0.8.0 recorded with `--even-if-up` goes on as if without.
