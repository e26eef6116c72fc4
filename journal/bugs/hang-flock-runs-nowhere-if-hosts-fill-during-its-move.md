# A flock ran nowhere if hosts filled during its move

The manual admitted it, and a model wrote the case.

**How it showed.** The destination's only host filled while the guest shut down. The flock was handed over all the same.

**Cause.** Room on hosts was checked only at the offer.

**Fix.** The destination chooses hosts again as it takes the flock, and refuses it if none has room. The flock then starts at its source.

**Test.** The case of this name.

**Cost.** The guests boot once for nothing. A host that fills within seconds of the hand-over is still missed.
