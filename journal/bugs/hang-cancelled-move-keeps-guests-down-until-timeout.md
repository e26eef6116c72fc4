# A move that is cancelled during its shut-down keeps guests down until `--timeout`

**Open.** Found by a tester, a model, with no fault. One guest ignored the power button. Until the timeout, `job cancel` gave no answer and the guest that had obeyed stayed off. 0.6.0 has it too.

**Cause.** A cancel lets a shut-down run to its end, so that no guest powers off after the job has gone. The host too goes on after its caller has left, and holds the VM's turn.

**Failed attempt.** The first guess was the host's turn alone, so a start was made to end the shut-downs before it. The case still failed, since the job sends no start that early.
It was undone: a late start could have failed a plain `stop`, and with the job interrupted too, a guest that needs over ten minutes to shut down would stay off.

**Test.** The case of this name.
