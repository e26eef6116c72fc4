# A refused hand-over leaves its source past the quota of CPUs

A tester, a model, imported a flock while another's hand-over was open. The destination refused that one, and the project had two CPUs under a quota of one.

**Cause.** The source freed the room when it offered the flock.

**Fix.** It keeps the room, as a destination does, until it hears that the flock was taken.

**Cost.** The room stays taken while the link is cut in a hand-over.

**Test.** The case of this name.
