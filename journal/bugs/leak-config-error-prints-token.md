# An error in the client configuration printed the token

Found by the tester "access", a model.

**How it showed.** A token pasted without quotes appeared on standard error.

**Cause.** The parser's error quotes the line.

**Fix.** The error gives the line number and the cause, without any word long enough to be a token.

**Test.** `an_error_gives_the_line_and_never_the_token` in `crates/api/src/config.rs`.

**Cost.** None.

<!-- area: tenants -->
