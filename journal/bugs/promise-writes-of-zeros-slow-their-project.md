# Writes of zeros got a project slowed

A tester, a model, saw it twice on a site that was three quarters empty. No release has it.

**Cause.** [Turnover](../turnover.md) counted every byte written, though zeros are not stored.

**Fix.** A write of only zeros is not counted, like a request to write zeroes.

**Test.** The case of this name.

**Cost.** None.
