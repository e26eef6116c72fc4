# A plan's priority did not reach its copies

**Found by** a model that read the plans' code. A step with `priority = "high"` began first, and its copy then queued with its flock's priority.

**Fix.** The one function that makes a job a plan's now sets its priority, for moves and copies alike.

**Test.** The case of this name.
