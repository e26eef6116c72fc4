# A failover left out a flock that was handed to the lost site meanwhile

A model found it under load, four times. The flock was down at both sites, and the failover was `done`.

**Cause.** The flocks were listed once, before the 8 s wait.

**Fix.** They are listed again after it, and before the job ends.

**Test.** The case of this name.
