# One look decided whether an unheard host kept its guests

**Found by** a model that read the code. With a setting of 20 s, the case's VM was restarted 0.3 s after its agent's death.

**Cause.** A host that the leader does not hear was asked once in each `--restart-after`. If its agent was restarting just then, its guests lost their memory.

**Fix.** It is asked every second, and its silence counts from when it was last at work. The same case then takes 20 to 21 s.

**Test.** The case of this name.
