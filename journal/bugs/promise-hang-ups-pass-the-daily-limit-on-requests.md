# Hanging up passes a project's limits

A tester, a model, closed each connection after 50 ms. After 15,769 recorded requests the project could still act.

**Cause.** The trim that starts the refusals ran after a reply, in a future that a hang-up drops.

**Fix.** A task of its own trims after every 500 entries that its node adds. Reading for other work after an `await` found two more:

- The node's log got its `audit` line only with the reply. It now gets it when the request ends in any way.
- An upload's chunks are stored before they are counted. Those of an upload that does not finish now count as [the project's turnover](promise-project-fills-the-site-with-deleted-data.md).

**Not chosen.** Running every request to its end. A client could then pile up work without holding a connection.

**Test.** The case of this name, and `an_upload_that_is_dropped_counts_as_turnover`.
