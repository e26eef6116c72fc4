# Guests stalled once their agent had another group

Found by a tester, a model, in the unreleased [confinement](../confined-guests.md).

**Cause.** A cell knows one user and one group, and the kernel lets no other make a socket there.

**Fix.** On that error a helper enters the cell, takes its user and group, and binds the agent's socket.

**Test.** The case of this name.

**Cost.** One short process for each such guest.
