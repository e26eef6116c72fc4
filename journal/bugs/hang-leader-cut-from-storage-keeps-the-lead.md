# A leader that was cut from storage kept the lead

**Found by** a tester (a model) of the catalog. All writes and changes waited, though four other voters reached every storage node.

**Cause.** A leader that was short of vouchers only asked them again.

**Fix.** It asks the other voters whether they would be vouched for, and hands over to one that would. If none would, the lead stays, so reads go on.

**Cost.** While storage nodes are down, each voter asks them about once a second.

**Test.** The case of this name.
