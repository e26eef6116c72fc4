# The API ignores parameters, and hides that an import has ended

A tester, a model, saw three small faults.

| Seen | Cause | Fix |
|---|---|---|
| `/v1/projects?name=acme` listed every project | Only routes that have parameters read them | Those that the API's description gives none refuse any |
| Spans sent just after a commit got 500 | A node remembers an open import for 5 s, and then missed its hold | After a failure it looks the import up |
| A cancel got 200 with a failed job, and its repeat 409 | The repeat cancelled again | It gives the ended job |

**Test.** The case of this name, for the first two. The third has none.
