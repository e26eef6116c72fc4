# A voter that was called lost answers reads from its old records

Open, with no fix possible. It was known in 0.8.0 (K45).

**How it shows.** A site is restored with `--lost` for its voter. That one is started again where it reaches no other node, and lists flocks that the restore has dropped. It confirms nothing.

**Why it stays.** It sees only that its storage nodes are down. The manual promises that `status` and `ls` work then, since that is how an operator finds out. The restore could not reach it.

**Test.** The case of this name, which is expected to fail.
