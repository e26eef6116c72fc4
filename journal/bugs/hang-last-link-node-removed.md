# The last link node could be removed

Found by the tester "operator", a model.

**How it showed.** The site then had no API, so no node could join to give it one.

**Cause.** Removal guarded only the catalog and storage roles, and went by records.

**Fix.** Another node must answer as a link node, and still be listed in the removing transaction. `--force` does not override
that.

**Test.** `node_retiring::the_last_running_link_node_cannot_be_removed`.

**Cost.** A removal pings the link nodes.

<!-- area: catalog -->
