#!/usr/bin/env python3
"""Writes journal/bugs/README.md from the headers of the bugs' files.

With --check it writes nothing, and fails if a header is malformed or names a test that does not exist.
"""

import re
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
INDEX = ROOT / "journal/bugs/README.md"
STATES = ["open", "partly mended", "cannot be mended", "mended"]
CLASSES = ["lost", "wrong", "crash", "hang", "security", "promise"]
SOURCES = (".rs", ".py", ".ts", ".tsx", ".mjs", "Makefile")
HEAD = """# Bugs

One file for each bug that has been found since 0d7b917:
{3} mended, {1} partly mended, {0} open, and {2} that no program can mend.
Cases that share one cause are one bug. Each file names all its tests and cases.
`make cases` runs the cases, and expects those of [open.txt](../../rigs/cases/open.txt) to fail.
Tests that are expected to fail have "known issue" in their names.
`rigs/bug_index.py` writes this page.

| Bug | Class | State | Test or case |
|---|---|---|---|
"""


@dataclass
class Bug:
    file: str
    title: str
    kind: str
    state: str
    test: str | None

    def row(self) -> str:
        test = f"`{self.test}`" if self.test else "see its file"
        return f"| [{self.title}]({self.file}) | {self.kind} | {self.state} | {test} |\n"


def read(path: Path) -> Bug:
    text = path.read_text()
    header = dict(reversed(re.findall(r"^- (Class|State|Case|Test)s?: (.*)", text, re.MULTILINE)))

    def one_of(field: str, choices: list[str]) -> str:
        found = next((it for it in choices if header.get(field, "").startswith(it)), None)
        return found or sys.exit(f"{path.name}: its {field} must be one of {choices}")

    named = re.findall(r"`([^`]+)`", header.get("Test", "") + header.get("Case", ""))
    title = text.partition("\n")[0].removeprefix("# ")
    return Bug(path.name, title, one_of("Class", CLASSES), one_of("State", STATES), next(iter(named), None))


def missing_tests(bugs: list[Bug]) -> list[str]:
    listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True)
    sources = (ROOT / it for it in listed.splitlines() if it.endswith(SOURCES))
    code = listed + "".join(it.read_text() for it in sources if it.exists())
    words = set(re.findall(r"\w+", code))

    def exists(test: str) -> bool:
        """It may be a function, a script and its case, a command, or the title of a test of the page."""
        name = re.sub(r"^(\w+\.py|make|driftline-lab run) | --mode \w+$", "", test)
        return bool({name, f"test_{name}"} & words) if name.isidentifier() else re.split("%|…", name)[0] in code

    return [f"{it.file} names `{it.test}`, which does not exist" for it in bugs if it.test and not exists(it.test)]


def main() -> None:
    bugs = [read(it) for it in INDEX.parent.glob("*.md") if it != INDEX]
    bugs.sort(key=lambda it: (STATES.index(it.state), CLASSES.index(it.kind), it.file))
    counts = Counter(it.state for it in bugs)
    index = HEAD.format(*(counts[it] for it in STATES)) + "".join(it.row() for it in bugs)
    faults = missing_tests(bugs)
    if "--check" not in sys.argv:
        INDEX.write_text(index)
    if faults:
        sys.exit("\n".join(faults))


if __name__ == "__main__":
    main()
