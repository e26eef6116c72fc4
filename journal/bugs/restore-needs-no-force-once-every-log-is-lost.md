# A restore must need no `--force` once every log is lost

An audit of the tests, by a model, found that the checker and the cases' library always restore with `--force`. So no test showed that a plain restore works.
No bug was behind that. The case of this name passed 10 runs of 10, and its control requires the refusal while a newer log is left.
