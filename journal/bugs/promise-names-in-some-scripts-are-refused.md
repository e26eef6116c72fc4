# Names in some scripts were refused

Found by the tester "reports", a model. Ordinary words of Hindi, Thai and Tamil, and decomposed accents, were not valid names.

**Cause.** `char::is_alphanumeric` is false for viramas, tone marks, combining accents and joiners.

**Fix.** After its first character a name may also have whatever Unicode allows within an identifier (`XID_Continue`).

**Test.** `words_of_any_script_are_names_and_separators_are_not` in `crates/format/src/name.rs`. It was not run without the fix, but the script that it replaces failed on 0.6.0.

**Not chosen.** Normalising names. A name is kept as it was typed, so composed and decomposed spellings are two names.

**Cost.** A node of 0.6.0 cannot read a record with such a name, so use one only once both sites are upgraded.

<!-- area: catalog -->
