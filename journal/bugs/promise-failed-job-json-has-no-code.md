# A failed job printed no `code`

Found by the tester "clients", a model.

**How it showed.** With `--json`, `copy`, `move`, `job wait` and `verify` printed their result, and then had no way to print the
failure.

**Cause.** A command prints one document.

**Fix.** That document now gains `code` and `error`. A failed job has the code of its error.

**Test.** `api_strictness::a_command_whose_job_fails_prints_a_code_and_an_error`.

**Cost.** An optional field in jobs.

<!-- area: moves -->
