# A stop hook outlived its agent, and went on pressing the power button

Found by a tester, a model, under libvirt and the packaged hooks. The presses went on after `stop` had failed. 0.6.0 has it too.

**Cause.** Only the agent that ran the hook knew of it, as with [a start hook](loss-start-hook-outlives-agent-and-boots-second-guest.md).

**Fix.** The next agent kills it, as does the end of the launch.

**Test.** The case of this name.

**Left as it was.** It runs on while no agent does. As at `--timeout`, only the hook's own process is killed, so a wrapper should use `exec`.
