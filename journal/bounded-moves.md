# Bounding a move's pause and its length

## The problem

`--when complete` stopped the guests after five rounds whatever was left, which took 27 s for a busy writer. And a move either sent only its boot set first or
all of it, with no way to use the time that a business allows.

## `--max-pause`

The forecast is the last round's time, plus its growth over the one before. A round is timed from before its cut, so it includes folding, comparing and round trips.

| Not built | Why |
|---|---|
| Changed bytes over the link's rate | Coding, look-ups and other jobs decide a round's time as much as its bytes do |
| Extrapolating rounds that shrink | They shrink towards a fixed cost, so that forecast is too short just where it decides |
| Trusting one short round | It says nothing of how fast the guests write |
| Slowing the guests' writes | Failing is safe, and says why. A guest that needs the whole link cannot be moved this way |

A burst during the shutdown is not foreseen. The move then overruns its pause, since giving up would cost a second boot.

## `--within`

It is a usual move whose previews are brought whole. Rounds of snapshots would not do: one that has begun to arrive may be launched, so it must finish before the next is taken.
Nothing can launch a preview, so the hand-over may replace it at any moment, and seals keep what has arrived.

A shutdown's length is unknown. Allowing all of `--timeout` would leave nothing to send in under two minutes, so it allows 30 s at most.

`hot_figures BINARY 25 within SHARE` moves 1 GiB, which takes 135 s of the link, under a guest whose writes need 6% more. These are single runs on a busy machine, with `--force`.

| The bytes take | T, s | Margin of a tenth: running, s | Complete | Margin of a twentieth: running, s | Complete |
|---|--:|--:|---|--:|---|
| 0.75 T | 180 | 153.6 | yes | | |
| 0.8 T | 169 | 152.4 | no | 163.6 of 171.5 | no |
| 3 T | 45 | 41.1 | no | 44.9 of 45.4 | no |

The first margin was a tenth of T, and the hand-over used under a second of it. Both moves at 0.8 T kept their time but **missed the target of landing complete**. With the guest's writes their bytes took about 0.85 T.
