# A link node that reaches its catalog but not its storage stalls arriving disks

**Open.** Found by a tester, a model, at either site. Reads took 41 s or more beside a healthy link node, and `status` said `ok`. 0.6.0 has it too.

**Cause, by the code.** The node counts as up and answers probes. Others pass over a link node only if it lacks a route to the other site.

**No fix was tried.** The probe would have to cover storage too, at both sites.

**Test.** The case of this name, for the destination.
