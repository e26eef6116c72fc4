#!/usr/bin/env python3
"""Fails if a link or a mention of a manual page leads nowhere, or a problem or alert has no runbook."""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def files(*patterns: str) -> list[Path]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", *patterns]
    names = subprocess.check_output(command, cwd=ROOT, text=True).split("\0")
    return [ROOT / name for name in names if (ROOT / name).is_file()]


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


@functools.cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(folder: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = folder / name
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def broken_links() -> Iterator[tuple[Path, str]]:
    for page in files("*.md"):
        for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
            if not resolves(page.parent, page.name + link if link.startswith("#") else link):
                yield page, f"{link} leads nowhere"
    for source in files("*.rs", "*.py", "*.sh", "*.yml", ":!journal"):
        for link in re.findall(r"\bdocs/[\w/-]+\.md(?:#[\w-]+)?", source.read_text()):
            if not resolves(ROOT, link):
                yield source, f"{link} leads nowhere"


def missing_runbooks() -> Iterator[tuple[Path, str]]:
    """A runbook has its problem's kind in a comment, or quotes the first clause of its words."""
    runbooks = (ROOT / "docs/troubleshooting.md").read_text()
    for source in files("crates/*.rs"):
        code = source.read_text()
        wanted = [f"<!-- {it} -->" for it in re.findall(r'Trouble::(?:new|of)\(\s*"(.*?)"', code)]
        if "Trouble::naming" in code:
            wanted += re.findall(r'\bnaming\([^";]*"([^";,]+)', code)
        yield from ((source, f"no runbook has {it}") for it in wanted if it not in runbooks)
    alerts = ROOT / "packaging/alerts.yml"
    for rule in alerts.read_text().split("- alert: ")[1:]:
        if "runbook: " not in rule:
            yield alerts, f"{rule.split()[0]} names no runbook"


def main() -> int:
    faults = [*broken_links(), *missing_runbooks()]
    for path, fault in faults:
        print(f"{path.relative_to(ROOT)}: {fault}")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
