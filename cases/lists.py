#!/usr/bin/env python3
"""Writes the README's known issues from the open cases, and the index of journal/bugs from its entries."""

import argparse
import ast
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from suite.cases import AREAS, OPEN, ROOT, Case, every_case

BUGS, README = ROOT / "journal/bugs", ROOT / "README.md"
KNOWN_ISSUES = "\n## Known issues\n"
KINDS = {
    "loss": "Data can be lost, or two sites can run one flock",
    "wrong": "An answer can be wrong",
    "leak": "Something can leak",
    "crash": "A program can crash",
    "hang": "Something can wait for too long",
    "promise": "A promise of the manual is not kept",
}


def symptom(case: Case) -> str:
    """The rest of the case's first line, or else the first paragraph of its docstring."""
    said = case.text.partition("\n")[0].removeprefix(OPEN).lstrip(": ")
    if said[:1].isupper() or said.startswith("`"):
        return said
    docstring = ast.get_docstring(ast.parse(case.text)) or case.name
    return "This does not hold: " + " ".join(docstring.partition("\n\n")[0].split())


def kind(case: Case) -> str:
    prefix = case.name.partition("-")[0]
    return prefix if prefix in KINDS else "promise"


def with_known_issues(readme: str, cases: list[Case]) -> str:
    """Replaces the README's last section."""
    page = [
        readme.partition(KNOWN_ISSUES)[0] + KNOWN_ISSUES,
        "<!-- cases/lists.py writes this section from the first line of each open case. -->\n",
        "These bugs are open, worst kind first. Each links to [a case](cases/README.md) that shows it.",
        "The journal has [leads with no case yet](journal/leads.md).",
    ]
    for prefix, heading in KINDS.items():
        if rows := [
            f"- {symptom(case)} [Case]({case.path.relative_to(ROOT)})"
            for case in cases
            if case.is_open and kind(case) == prefix
        ]:
            page += [f"\n### {heading}\n", *rows]
    return "\n".join(page) + "\n"


def area_of(entry: Path, cases: dict[str, Case]) -> str:
    """That of the case of the same name, else what the entry says, else that of a case it names."""
    text = entry.read_text()
    found = [
        *([cases[entry.stem].area] if entry.stem in cases else []),
        *re.findall(r"<!-- area: (\w+) -->", text),
        *(cases[word].area for word in re.findall(r"[\w-]+", text) if word in cases),
    ]
    return next((area for area in found if area in AREAS), "others")


def bug_index(cases: list[Case]) -> str:
    by_name = {case.name: case for case in cases}
    groups: dict[str, list[str]] = {area: [] for area in [*AREAS, "others"]}
    for entry in sorted(BUGS.glob("*-*.md")):
        title = entry.read_text().partition("\n")[0].lstrip("# ")
        is_open = entry.stem in by_name and by_name[entry.stem].is_open
        groups[area_of(entry, by_name)].append(f"- [{title}]({entry.name}){' (open)' * is_open}")
    groups = {area: rows for area, rows in groups.items() if rows}
    page = [
        "# Bugs\n",
        "<!-- cases/lists.py writes this page from the entries' titles. -->\n",
        "Each entry says who found a bug, how it showed, its cause, its fix, its test and what the fix cost. The testers were models.",
        "Those that are open are among [the known issues](../../README.md#known-issues).\n",
        *(f"- [{area.title()}](#{area}). {AREAS.get(area, 'The rest')}" for area in groups),
    ]
    for area, rows in groups.items():
        page += [f"\n## {area.title()}\n", *rows]
    return "\n".join(page) + "\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only fail if a page is out of date")
    options = parser.parse_args()
    cases = sorted(every_case(), key=lambda case: case.name)
    pages = {
        README: with_known_issues(README.read_text(), cases),
        BUGS / "README.md": bug_index(cases),
    }
    stale = [path for path, text in pages.items() if not path.exists() or path.read_text() != text]
    for path in stale:
        if options.check:
            print(f"{path.relative_to(ROOT)} is out of date: run cases/lists.py")
        else:
            path.write_text(pages[path])
    return int(options.check and bool(stale))


if __name__ == "__main__":
    sys.exit(main())
