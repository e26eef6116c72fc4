# A refused failover acted later

A tester (a model) of plans and protection found it.

**How it showed.** A link node dropped off the network while it held a `site failover`. The command went on to another node, which reached the old site
and refused. The first node came back, recorded the plan, and fenced the healthy site.

**Cause.** Two mistakes, each enough by itself to be a bug. No plan stored its refusal under its request id. And the node took its own isolation for the
other site's silence.

**Fix.** `start_plan` now takes the command, and drafts and records it inside `conclusively`, so no route can skip that. Silence counts only while the node
reaches its own catalog: see [what a failover may take](../failover-evidence.md).

**Tests.** The case of this name. `every_route_remembers_its_refusals` walks each route of `openapi.json` that takes an id.

**Elsewhere.** A plan's id left out `at`, `by` and the project, and a pairing's left out the authority and `replace`. A repeated `plan run` was checked
against the flocks before its receipt was read. All are mended.

**Not done.** The API still has two stores of request ids, one for flocks and plans and one for the site's settings. The second needs a proviso on every
transaction and keeps no reply, so merging them would have rewritten each route for no change in what is promised. The walk covers both.

**Cost.** One more read for each plan, and one commit for each refusal.
