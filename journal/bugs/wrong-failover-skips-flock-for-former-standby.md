# A failover skipped a flock for the sake of a former standby

**Found by** a tester (a model) of plans and protection.

**How it showed.** The failover was `done` and left the flock down, since "its standby is site north". That schedule had ended.

**Cause.** Every copy got the plan, but only the standby was told of its end.

**Fix.** [Copies converge](../standby.md#copies-converge): each change of a plan goes to every holder.

**Test.** The case of this name.

**Cost.** One letter to each holder for each `protect`.
