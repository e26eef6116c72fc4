# `console --until` succeeds without typing its input

**Found by** a tester (a model). It found an earlier run's text, and the guest got none of 1,000 lines.

**Cause.** The first match ended the command, in recent output too, whatever had been typed.

**Fix.** Typing waits for the recent output, and begins the search afresh. The command is done once the text has come, the pipe has ended and the guest has taken all of it. Leaving with input untyped fails, and so does `--until` if nobody reads the output.

**Cost.** With a pipe that stays open, `--until` leaves only at `--timeout`. No wait for late input would tell a slow pipe from a silent one.

**Test.** The case of this name.
