"""The table of what each job took when it was last measured."""

from pathlib import Path

from suite.job import Cost

TABLE = Path(__file__).with_name("costs.tsv")


def read() -> dict[str, Cost]:
    rows = (line.split("\t") for line in TABLE.read_text().splitlines()[1:])
    return {name: Cost(float(seconds), float(cpu)) for seconds, cpu, name in rows}


def write(path: Path, costs: dict[str, Cost]) -> None:
    rows = [
        f"{it.seconds:.1f}\t{it.cpu_seconds:.1f}\t{name}\n" for name, it in sorted(costs.items())
    ]
    path.write_text("".join(["seconds\tcpu_seconds\tjob\n", *rows]))
