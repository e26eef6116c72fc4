# `ok-to-stop` passed a host with running guests, if it showed as down

Found by a tester, a model. The host could not reach the catalog's leader, and its VM went on writing.

**Cause.** VMs were counted only on a host with a heartbeat, but guests outlive both that and their agent.

**Fix.** They are counted on any host.

**Test.** `cases/catalog/wrong-ok-to-stop-passes-host-that-shows-as-down.py`.

**Cost.** A host that is really dead is refused too, until `launch` or `stop --force` has taken its VMs from it.
