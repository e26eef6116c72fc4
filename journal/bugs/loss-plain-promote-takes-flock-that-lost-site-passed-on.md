# A plain promote takes a flock that a lost site passed on

**Cause.** A last home that was gone, or rebuilt and blank, counted as proof that the flock had none.

**Fix.** That takes `--force`. See [remembering pairings](../remembering-pairings.md).

**Test.** The case of this name.
