# Browsers trusted a site for the names below a link node's

**How it showed.** With the API at `firm.example`, the certificate for browsers vouched for `mail.firm.example`.

**Cause.** A name constraint covers a whole subtree.

**Fix.** Each host's name is also excluded with a leading dot, which means only the names below it. That was run with OpenSSL alone. If one link node's name is below another's, no constraint fits, and the command refuses.

**Test.** The case of this name.
