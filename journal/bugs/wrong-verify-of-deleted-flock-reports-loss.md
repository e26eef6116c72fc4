# `verify` of a flock that was deleted meanwhile reported a loss

Found by a tester, a model. The flock was removed, collected and imported again during a `verify`. That said that chunks had no good copy,
and `status` listed the new, sound snapshot as damaged.

**Cause.** `rm` ended the pin, but the walk went on, and recorded its finding by name.

**Fix.** The transaction that records the finding fails the `verify` if its pin has gone. It marks a snapshot only if that name still has the
roots that were read. Damage in a snapshot that has gone has every flock checked instead.

**Test.** The case of this name. **Cost.** The walk still runs to its end before it fails.
