# Several nodes whose names were gone counted as up

**Cause.** Several missing names were taken for an outage of DNS, though a node that restarted could not reach them. Counting each as down had taken a whole working site down.

**Fix.** Peers dial the address that the name last had, so the nodes can be reached. [The journal](../true-reports.md) has the options.

**Test.** The case of this name. It asks that they be reached after a restart, and be down once their ports are shut.
