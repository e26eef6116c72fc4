# A move never ends if its restored destination has forgotten taking the flock

**Cause.** The source knew that its hand-over was taken, and never repeated it. The destination still expected it.

**Fix.** The restore severs the move. The source takes the flock back, stopped, once no site has it. See [the census](../census.md).

**Test.** The case of this name.
