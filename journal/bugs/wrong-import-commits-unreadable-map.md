# An import committed a map that could not be read

Found by the tester "clients", a model.

**How it showed.** A leaf gave the wrong length for a chunk that the site held. `verify` passed and `export` failed.

**Cause.** Lengths were compared only for chunks sent with the span. No index knows the unpacked length of a chunk.

**Fix.** The API node reads a held chunk before it vouches for it, and a voucher covers the length. The length is mixed into the
voucher's floor, so during an upgrade each release takes the other's vouchers for stale ones and not for forged ones. `verify`
still does not compare lengths.

**Test.** `api_strictness::a_map_must_fit_its_chunks_and_its_disk`.

**Cost.** An import reads, inside the site, each held chunk of a leaf that the site lacks. Not measured.

<!-- area: disks -->
