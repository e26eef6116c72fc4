# An unknown client that dials again and leaves cleanly proves nothing

Up to 0.9.0 it let a plain `stop` through, and a case demanded that. It looks exactly like [a relay that goes by files](loss-probe-through-relay-by-files-passes-for-the-guest.md), so the promise was withdrawn.

**Test.** The case of this name, which demands the refusal, its advice, and that `--force` keeps the write.
