# A refused request for a credential acted later

Found by the tester `t2`, a model. A request was refused since its name was taken. After that credential was revoked, a copy with the same id made an admin.

**Cause.** This route recorded no refusal. By reading, nor did those of `import`, `export` and `job cancel`.

**Fix.** All four do. A repeat of one that succeeded runs again, which changes nothing and gives the same answer.

**Test.** The case of this name, for the credential. The other three share its code or that of the commands on flocks.

**Cost.** Three more catalog round trips for a credential, a cancel, or an export of the present state.
