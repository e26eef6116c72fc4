# A date without dashes counted as seconds

A tester (a model) found it.

**How it showed.** `lock --until 20270111` locked a snapshot for 234 days, and `restore --before 20270111` went back a year.

**Cause.** Three parsers of times each had their own rules. Two tried a length first, which takes any bare number for seconds.

**Fix.** All options read times through `Moment::read`, which refuses a bare number of four digits or more. Refusing every number was tried first, and broke `lock --until 10` in an older case. Taking eight digits for a date lost, since `2028` and `2200` would still be guesses.

**Test.** The case of this name.

**Cost.** `--since`, `--before` and `--until` need a unit on 1,000 seconds or more.
