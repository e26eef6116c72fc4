# A full site gave the code `failed`

Found by a model. The API documents `full`, but a `stop`, `snapshot` or `export` whose fold had no room gave `failed`.

**Cause.** A host reports a disk's error as text, and its kind was dropped.

**Fix.** The link node recognises that text. A new kind of host error could not be read by a link node of 0.6.0.

**Test.** `a_full_site_is_still_that_when_a_host_reports_it` in `crates/flock/src/error.rs`.

**Cost.** None.

<!-- area: storage -->
