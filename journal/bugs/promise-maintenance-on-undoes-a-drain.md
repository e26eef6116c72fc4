# `maintenance on` undid a drain

Found by the tester "crashes", a model.

**How it showed.** A drained node took its whole share back.

**Cause.** Both are values of one field.

**Fix.** It is refused for a draining node.

**Test.** `node_retiring::maintenance_does_not_call_a_drain_off`.

**Cost.** None.

<!-- area: storage -->
