# Link nodes that fall behind

## The problem

At [full size](six-hundred-machines.md#the-third-run), two copies ended with 27 and 40 s at under 50 MB/s. Three of the 24 bulk nodes
had carried half of the median's bytes or less. In an earlier sample, those of the second copy had lost 17 to 25% of their time to other machines.

Tasks go to the node with the fewest, so every node has the same number queued when the walk runs out. A node that is four times slower then takes four
times as long over its share. [Deeper queues](mixed-copies.md) had just made that share larger. Six bulk nodes on a smaller cluster had shown no tail.

## The choice

A task that is 4 s old goes to a second node too, once some node has under a third of the busiest's tasks. The first attempt to end wins.
Claims keep the two from asking for the same chunk, so this costs look-ups and no data.

| With the bases missing, one run each | Under 400 MB/s at the end | Complete | Chunks sent again |
|---|--:|--:|--:|
| `5dd1d0e`, which shared its first 30 s with a boot storm | 36 s | 197 s | 1 |
| `82ea4b3`, which also keeps comparing ahead of the link | 16 s | 161 s | 2 |

| Not built | Why |
|---|---|
| Taking the task back | A call ends only with its connection, which all of a walk's tasks share |
| Fewer tasks for a node that has been slow | It needs a measure of speed that holds for dense and sparse tasks alike. It would shorten the tail further |

Crews with under six bulk nodes do without. Two attempts cut a run into pieces that code worse, and on a slow link every task is old.
