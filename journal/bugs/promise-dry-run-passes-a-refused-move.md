# `move --dry-run` passed options that the move refused

Found by the tester `clients`, a model. A rehearsal with `--max-pause` alone, or with a timeout of two days, succeeded.
The same line without `--dry-run` was invalid.

**Cause.** The dry run was sent only two of the move's options, and never checked them together.

**Fix.** It is sent all of them, and builds the move's plan with the move's own code.

**Test.** The case of this name.

**Cost.** The estimate request has five new optional fields. A site of 0.6.0 refuses a dry run that sets one.
