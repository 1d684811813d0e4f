#!/usr/bin/env python3
"""Writes journal/bugs/README.md, and the known issues in README.md, from the headers of the bugs' files.

It fails if a header is malformed or names a test that does not exist. With --check it writes nothing, and also fails if
either page is out of date.
"""

import re
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
INDEX = ROOT / "journal/bugs/README.md"
README = ROOT / "README.md"
KNOWN_ISSUES = re.compile(r"(?<=<!-- rigs/bug_index.py writes this list. -->\n).*(?=<!-- End of the list. -->)", re.S)
KINDS = {
    "lost": "Data can be lost",
    "wrong": "An answer can be wrong",
    "crash": "A peer can crash",
    "hang": "Work can stall",
    "security": "Access can be abused",
    "promise": "Another promise is broken",
}
STATES = ["open", "partly mended", "cannot be mended", "mended"]
CLASSES = list(KINDS)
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


def known_issues(bugs: list[Bug]) -> str:
    """Each kind is folded, so that the README stays short on a screen."""

    def listing(group: list[Bug], state: str) -> str:
        lines = "".join(f"- [{it.title}](journal/bugs/{it.file})\n" for it in group if it.state == state)
        return lines and f"{state.capitalize()}:\n\n{lines}\n"

    groups = {kind: [it for it in bugs if it.kind == kind and it.state != "mended"] for kind in CLASSES}
    return "".join(
        f"<details><summary>{KINDS[kind]}: {len(group)}</summary>\n\n"
        f"{''.join(listing(group, state) for state in STATES)}</details>\n"
        for kind, group in groups.items()
        if group
    )


def main() -> None:
    bugs = [read(it) for it in INDEX.parent.glob("*.md") if it != INDEX]
    bugs.sort(key=lambda it: (STATES.index(it.state), CLASSES.index(it.kind), it.file))
    counts = Counter(it.state for it in bugs)
    index = HEAD.format(*(counts[it] for it in STATES)) + "".join(it.row() for it in bugs)
    faults = missing_tests(bugs)
    readme = KNOWN_ISSUES.sub(lambda _: known_issues(bugs), README.read_text())
    for page, text in (INDEX, index), (README, readme):
        if "--check" not in sys.argv:
            page.write_text(text)
        elif page.read_text() != text:
            faults.append(f"{page.relative_to(ROOT)} is out of date: run rigs/bug_index.py")
    if faults:
        sys.exit("\n".join(faults))


if __name__ == "__main__":
    main()
