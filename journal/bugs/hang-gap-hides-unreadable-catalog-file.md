# A catalog file that was set aside was not taken back if an earlier one had been deleted

Suspected by a tester, a model. Another renamed a lone voter's file to `catalog.unreadable-2`, and the site did not come back.

**Cause.** The files were counted from 1 up to the first that was missing.

**Fix.** The folder is listed, and a new file is numbered after the highest.

**Test.** `a_file_that_was_unreadable_is_taken_back_by_a_voter_with_nothing_better`, which now tries both names.

**Cost.** None.

<!-- area: catalog -->
