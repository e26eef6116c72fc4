# A voter with part of the log overruled a file that was set aside

Suspected by a model from [the rule that such a voter abstains](loss-lagging-voter-overrules-set-aside-catalogs.md), and shown by another. One voter of three lagged, and the second died
while it copied the log in place of an unreadable file. The third then had a passing read error, and the site came back healthy without a confirmed flock.

**Cause.** The rule counted only empty voters. A leader that has just started sends its last checkpoint first, so a voter can hold something and still lack what it once confirmed.
Nor did such a voter ever take its own file back.

**Fix.** A voter lacks its file until it has stored and applied as much as its poll's best log. The empty file `catalog.awaited-N` carries that over a restart, at which it
takes the file back if that has the better log. Meanwhile it names itself among the doubted in its reports, and every voter that polls counts it with the empty and the silent.
The rule only adds waits, and a file that is taken back is an old disk, so the recovery model was not extended.

**What lost,** by reasoning. Reporting an empty log would hide entries that it has acknowledged. Answering no poll would let one bad sector stop a site that restarts during the copy.

**Test.** The case of this name, `an_awaited_file_is_taken_back_only_if_its_log_is_better` and `a_voter_awaits_its_file_only_until_it_has_caught_up`.

**Cost.** The catalog waits in a few more double faults, until the file reads or is deleted. A voter on 0.6.0 does not wait.
