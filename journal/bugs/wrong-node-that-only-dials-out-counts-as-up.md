# Nodes behind one firewall all counted as up

**Cause.** Each asked only its five neighbours, whose word did not count because they shared the fault.

**Fix.** Each also asks a voter, whose word is enough. [The journal](../true-reports.md) has the options.

**Test.** The case of this name.
