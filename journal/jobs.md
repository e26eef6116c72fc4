# Jobs

## Every command with two steps is a job

`snapshot`, `launch` and `stop` look like plain requests, but each takes the flock's lock, calls hosts, and
commits. If the API node died in between, something would have to notice and clean up. Making them jobs
gives them the takeover, fencing and request ids that moves need anyway, for one more catalog write. For 60
VMs each takes 0.13 to 0.2 s from the shell, against 0.08 s for `show`. The direct form was not built.

## The fencing number is also the interrupt

A runner reads the job, does one step and records it, and each transaction checks the job's fencing number.
A cancel, or a new round arriving at the destination, raises that number. The node drops the task and starts
it again from the record, exactly as after a takeover. So there is one way to resume, and every move uses it.

A graceful shutdown is the exception. A guest that has seen the power button goes off whenever it likes, so
a cancel that restarted it at once would leave it off. The cancel waits for the halt and then restarts.

## The queue costs no write

Slots in a shared record would make twenty moves at once conflict with each other. Instead each link node
mirrors the small table of running jobs, and a job goes when fewer than the limit are ahead of it. The price
is that jobs recorded in the same instant can exceed the limit briefly.

One limit over whole moves would make a launch wait for other flocks' bulk, which takes hours. So a move
leaves its queue when it has launched, and bulk that no VM depends on has a second queue.

## Mistakes

- The room check first used the site's health report. That waits for recent writes to be copied, so it
  needed a timeout, and a full site took a flock in the test. It now asks the nodes for their free space only.
- Transactions nested by value inside joined futures overflowed a 2 MiB stack in unoptimised builds. Since
  the source tries each link node in turn, one letter killed them all. Transactions and steps are boxed.
- `downtime_s` was first measured at the source, until the destination's answer. A link cut after the
  hand-over would have counted as downtime. The hand-over now says how long the guests have been down.
