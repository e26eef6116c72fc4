# Padded chunks passed the disk quota

Found by the tester "access", a model.

**How it showed.** With a skippable zstd frame after each chunk, an import held 62 times its quota.

**Cause.** The client's packing was stored as it came, and quotas count unpacked bytes.

**Fix.** A chunk that is packed longer than its raw form is packed again. Refusing it would break a client that compresses
everything.

**Test.** `api_strictness::padding_in_a_packed_chunk_is_not_stored`.

**Cost.** None for the command line, which sends no such chunk.

<!-- area: tenants -->
