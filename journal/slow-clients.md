# Slow clients, and turns for each project

A node worked on 32 chunk requests at once, to bound its memory. A request took its turn before its body was read and before its
role was checked. So 32 uploads that sent a byte every half second, with a read-only token, stopped every import and export on
that node for as long as they liked.

Reading the code showed three more ways, none of which that reproduction uses. A reply left its turn when the handler returned,
so an export that never read could park up to 32 MiB on each connection. A JSON body of up to 20 MiB took no turn and had no timeout.
And the HTTP server switches its header timeout off by default, so a connection with no token lived for ever.

| Option | Verdict |
|---|---|
| Check the role first | Passes the reproduction, and leaves the same attack to any operator. Done, but not alone |
| A lowest rate | An honest client on 1 Mbit/s with twelve requests open sends 10 kB/s on each. A floor under that still lets 320 kB/s hold a node. Not built |
| Read the body before taking a turn | Gives up the bound on memory. Not built |
| A fixed share for each credential | A project's admin can make 1,000. Not built |
| **A share of the free turns for each project** | Switches divide their buffers so (Choudhury and Hahne's dynamic thresholds). No clock and no rate to choose |

A project may take a turn while it holds fewer than twice the free ones, of 48. Alone it gets 32, as before. Behind projects that
never let go, the next get 11, 4 and then 1 each. That last one is granted even past 48, so memory is bounded by 48 turns and one
for each further project, which only an admin can create. The cost is a ceiling that is half as high again.

The turn now travels inside the reply's bytes, and is freed when the connection has written them. The kernel's `TCP_USER_TIMEOUT`
ends a connection that reads nothing; that setting has no test of its own.

Left open: a flood of new connections. Each now lasts 15 s at most without a request, but their number is limited only by descriptors.
