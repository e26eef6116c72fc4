# A misspelt rule pruned what it was meant to keep

Found by the tester "clients", a model.

**How it showed.** `"keep": {"keep_last": 100}` was taken as `last: 0`. `POST /v1/gc` with `{"dry_run": true}` collected.

**Cause.** Each type had to refuse unknown keys by itself. Those that are also stored cannot, and some routes read no body.

**Fix.** The extractor refuses any key that the type skipped (`serde_ignored`), so stored records stay lenient. Routes with no
options take an empty body or a `request_id`.

**Test.** `api_strictness::a_body_that_is_not_understood_whole_is_refused`.

**Cost.** A JSON body is parsed twice. Not measured. Keys under a flattened or internally tagged type are still left to that type.

<!-- area: homes -->
