# A start hook's child wrote to the next launch's disk

Found by a tester, a model. `stop --force` ended a launch during its start hook. The hook's child went on, dialled the next launch by the same URI, and overwrote a flushed write. 0.6.0 has it too.

**Cause.** A forced stop kept the socket if no client had connected, though one might be on its way.

**Fix.** It retires the socket once a start hook has begun. So does any stop while a start hook has begun and not succeeded.

**Test.** The case of this name.

**Cost.** Such a VM's next launch has a new URI, which its hooks are given.
