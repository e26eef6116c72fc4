# `site backup` overwrote another site's backup

**How it showed.** Backing up two sites to one name left only the second. Any other file or disk was overwritten too.

**Cause.** Nothing looked at the file.

**Fix.** An encrypted backup names its site's authority in a stanza of its `age` header, so a machine with only the public key can tell. A second file beside the backup would get lost, and a prefix would break the `age` tool. Older backups are opened to find out.

**Test.** The case of this name.
