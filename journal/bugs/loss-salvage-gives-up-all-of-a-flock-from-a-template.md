# A salvage gives up all of a flock that came from a template

A tester (a model) moved such a flock and lost its source. All 25 MB became holes, where 2.4 MB had changed. A plain clone of the same snapshot lost only those.

**Cause.** A flock from a template records no origin, and a move looks for bases only among the flocks of its own project. So the destination does not know that it has the rest.

**Open.** The fix is to let a published template be a base. That was not built. It may change what one project's move can learn of another's data.

**Test.** The case of this name.

<!-- area: moves -->
