# A node that restarted while a peer was down never swept

Found by the tester "leads", a model.

**How it showed.** With everything deleted, the site stayed full.

**Cause.** A node may have forgotten stamps, so it swept only once it had every other owner's.

**Fix.** It notes the generation in which it started. Once a sweep's bound is above that, any forgotten stamp would protect
nothing, so it sweeps, provided that the layout is the same.

**Test.** The model, which fails if the bound is two generations early, and
`a_node_that_restarts_while_another_is_down_gives_space_back`.

**Cost.** Such a node needs up to three cycles after its start.

<!-- area: storage -->
