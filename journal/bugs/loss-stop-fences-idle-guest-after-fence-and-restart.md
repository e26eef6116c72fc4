# A plain `stop` did not wait for an idle guest after a fence and a restart

Found by a tester of the fixes, a model. The guest had had no error, and lost a file that was in its cache.

**Cause.** A client that [a fence had cut off](../fenced-guests.md) was never expected back. But its dead connection ends with the agent, and it can then dial again.

**Fix.** A new agent expects such clients like any other that was hung up on. `show` then says to destroy the guest only if it hangs.

**Test.** The case of this name.

**Cost.** If it does hang, `stop` fails at `--timeout` until it is destroyed.
