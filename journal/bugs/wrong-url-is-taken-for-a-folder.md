# `export` to `s3://…` wrote into a local folder

**Cause.** The URL is also a valid relative path.

**Fix.** Every path argument of every command refuses one, in one place.

**Test.** The case of this name.
