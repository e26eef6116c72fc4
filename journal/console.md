# A guest's console

## The problem

The serial port went to a file on the host, which no customer can read, and took no input. Nobody could see why a guest did not boot.

## From QEMU

| Option | Verdict |
|---|---|
| A socket, with the agent connected | QEMU holds the guest's output while its peer does not read. A paused agent would then stall guests (reasoned). Not built |
| A file, with `input-path` | The right thing, but QEMU 7.2, which Debian 12 has, lacks the option |
| **A `pipe` device whose output is `/dev/null`, with a log** | The output is the same file as before. The input is a named pipe, which the agent opens for each write |

The agent keeps nothing in memory, so its restart loses nothing. A guest does not see the difference, so one that 0.9.0 started can move live.

## To the client

| Option | Verdict |
|---|---|
| A WebSocket | It needs another library, and still needs a cursor to survive its node's death. Not built |
| An audited request for each key | A commit for each, and a project may make about 10,000 such requests a day. Not built |
| **One audited request for a signed ticket, then long polls** | The client's usual retries carry it past dead nodes, and `curl` is enough |

The cursor names a host, a file and an offset. When the VM's assignment names another host, the reader first takes the rest from the old one. So a move loses no
output, and the move itself does no work for the console. A host's log of an earlier stay is passed over until the new launch has a guest.

A repeated write must not type `rm` twice. The host keeps the last 64 writes' ids in a file beside the pipe.

The first version wrote the id after the bytes, on the guess that an agent would hardly ever die in those microseconds. The case typed a line twice in one run
of four: a write to the pipe wakes QEMU, which on a busy machine takes the agent's core just then. A pipe and a file cannot be written in one step. So the id now goes first, marked as in doubt,
and is confirmed afterwards. A repeat that finds the mark types nothing and says so.

Left open: input that the guest has not read when a live move pauses it stays behind. Writes are refused from the pause on, and the client sends them again at the new host.

## Times

`bench/portal.py`, once, with a quick build on 32 cores at a load of about 90. Only the VM's own assignment is read while it runs, so its flock's size does not count.

| | Median, ms | Worst, ms |
|---|--:|--:|
| `console --recent`, five times | 126 | 231 |
| A key and its echo from an emulated guest, 50 times, with a new TLS connection for each request | 44 | 87 |
