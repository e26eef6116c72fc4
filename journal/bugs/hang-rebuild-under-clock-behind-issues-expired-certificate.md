# A rebuild under a clock that was behind issued an expired certificate

**Found by** a model that read the code after fixing the same for renewals and joins.

**Cause.** A new folder has no earlier certificate whose end could bound the new one's.

**Fix.** The two years count from the latest entry of the audit log in the backup or log, if the clock is before that.

**Test.** The case of this name.
