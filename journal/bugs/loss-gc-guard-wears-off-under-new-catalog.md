# Refused cycles counted their way past the guard

Found by the storage tester, a model. Storage nodes rejoined an empty catalog with their old data. `gc` refused four
times, and the fifth deleted every chunk.

**Cause.** The guard compared the nodes' stamps with the generation, and each refused cycle raised the generation.

**Fix.** Each data folder holds its site's certificate in `authority.pem`, and `site init`, `node join` and `node run`
refuse a folder that holds another. For folders without the label, the catalog records each node that was ahead, and no
cycle runs until a restore has overtaken it or the node is removed.

**Test.** `a_catalog_from_the_past_collects_only_once_it_is_known_to_be_restored`, which now asks eight times.

**Cost.** A new table, `collect_ahead`.

<!-- area: storage -->
