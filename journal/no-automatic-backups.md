# The site makes no backups by itself

**Problem.** Only the catalog says which chunks make up a snapshot. If every log is lost, the snapshots since the operator's last backup are gone, though their chunks may survive. A model that read the code proposed automatic backups to storage nodes and partners.

**Why it is outside the promises.** A saved snapshot must survive the loss of any one node of a site. Each commit is on most voters, and a site of five nodes or more has five, in different racks where it can.
So this loss takes the data folders of all five, each before a spare has replaced another, which begins after 60 s. One surviving log is enough for `site recover`, if only up to what that log holds.
Chunks have three copies, so the loss of three storage nodes at once can already cost data that no backup of the catalog brings back.

Nothing below was built or measured.

| Option | Why it lost |
|---|---|
| A periodic backup on storage nodes that do not vote | It shortens the gap and does not close it, as a frequent `site backup` does. It shares the site's fate in a fire. A site whose storage nodes all vote, which is where every log is likeliest to go, has no such node |
| A periodic backup at a partner | It holds the site's secrets and the site has no `backup_key`, so it needs a stored public key, and a way to fetch the file with no catalog. This is the one worth building |
| More voters | Each commit waits for more nodes, and the same question returns for seven |

**What protects against it.** Racks, spares, `site recover`, the operator's backups, and protection at another site. That last keeps both the chunks and their records, so it covers this loss up to the last copy. [The limits](../docs/limits.md) say so.
