# A repeated export took a new snapshot

A tester (a model) of the API, projects and locks found it.

**How it showed.** A stopped flock was exported under an id, launched, and exported again under that id. The repeat took a snapshot and gave other bytes.

**Cause.** An export left a receipt only if it had to cut, and its route had its own way of handling ids.

**Fix.** Exports go through `conclusively`, and always record a digest of what they gave. A repeat gives the same bytes, or is refused.
Handing the first lease out again lost, since either client's end would have ended it for both.

**Test.** The case of this name.

**Cost.** None was measured. The receipt replaces another record.
