# A source freed what a newer backup of a restored site needed

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** West was restored from an old backup and then from the newest. East had collected in between, and west's holes never filled.

**Cause.** A restored site spares its own chunks until its first `gc`, but told its source at once that it wanted nothing.

**Fix.** Its answer says whether it may yet recall more. Such an answer makes a need dormant: it stays pinned, and holds up no evacuation.

**Cost.** The source keeps that data until the restored site's first `gc`.

**Test.** The case of this name.
