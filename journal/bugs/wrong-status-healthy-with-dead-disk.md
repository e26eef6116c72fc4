# A node with a dead disk counted as healthy

Found by the storage tester, a model. One storage node's disk gave EIO for everything while its process lived. `status`
said healthy, and `ok-to-stop` let a second node go, which stopped writes.

**Cause.** Heartbeats and reports come from memory, so nothing that the site went by had touched the disk.

**Fix.** `node/src/fitness.rs` has a node count as down while it cannot store. It syncs one block on each data disk every
2 s, and asks the store about failed syncs and a damaged index. Status, `ok-to-stop`, journals and replacement then
treat it as any dead node.

**Test.** `cases/catalog/wrong-status-healthy-with-dead-disk.py`, and `a_node_whose_index_is_damaged_goes_down`.

**Not taken.** A field for the fault in the storage node's report. Every reader of the list of live nodes would have
needed to consult it too.

**Cost.** One 4 KiB synced write for each disk every 2 s; the effect on speed was not measured. 
