# A move waits for a round that its restored destination has forgotten

**Open.** Found by a tester, a model, under recorded load. The job stays `running`, and both sites say `ok`. If the round was the last, the VMs are down at both sites.
`job cancel` starts them at the source, with no write lost. 0.6.0 has it too.

**Cause.** By the code, `transfer/exchange.rs` only ever raises `round_heard`, so the later round is never sent again.

**Not tried, for lack of time.** Following the destination's round down while the move is only offered.

**Test.** The case of this name, which is expected to fail.
