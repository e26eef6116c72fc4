# A refused `rm` deleted the flock later

Found by the tester `leads`, a model. `rm` reached a link node as it lost its site. The command line went to another
node and was refused, since the flock ran. The user stopped the flock and took a snapshot. The first node came back and
ran its copy.

**Cause.** Only a success used up a request id.

**Fix.** Every refusal of a command on a flock is stored in the receipt's place, wherever in the command it arose, and
the transaction by which a command acts reads that place. If a copy has acted first, the client gets that answer. The
command line says when it first sent a request, and a later command with the same id may try afresh.

**What lost.** Making every refusal final for its id would break scripts that repeat a command with one `--request-id`
until it works, as one of the project's own tests does.

Changes to the site itself, such as `node remove`, record their refusals too, in a table `api_refusal`. At first they read it
before they acted and not in the same transaction, which was [a bug of its own](wrong-late-change-to-site-acts.md).

**Test.** `a_late_copy_of_a_refused_request_does_not_act`, among the cluster tests.

**Cost.** A refusal is a catalog write, kept for a week. A program that repeats a refused request over HTTP needs a new
id, or the `Flockshift-Asked` header.

<!-- area: moves -->
