# With the command line of 0.6.0, a refused request id stays refused

Found by the tester `t2`, a model. **It is open.** A script repeats `restore --request-id X` until it works. After the flock is stopped, it is still refused.

**Cause.** [A refusal is final](loss-refused-rm-acts-later.md) unless a later `Flockshift-Asked` comes, which that command line does not send.

**Why it stays.** Its repeat and its late copy are the same bytes. Recording no refusal without the header would let a refused `rm` delete a flock
later, which is worse. The time of arrival does not tell them apart either, since a paused node reads its copy late.

**What changed.** The error now says that it is the id's first answer, so its cause no longer reads as present.

**Test.** The case of this name, which is expected to fail.

<!-- area: catalog -->
