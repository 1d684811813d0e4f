#!/usr/bin/env python3
"""Holds `import` against `git merge-file`, on two real peers: import_merges.py PROGRAM [REPOSITORY...]

The merges come from the history of each repository's Markdown. Few commits are merges, so each three versions of a file
in a row make one: the middle is the base, and its two neighbours are the sides. It fails if under 90% of git's clean
merges equal ours.
"""
import difflib
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from laptop import Laptop, until

PROGRAM = Path(sys.argv[1]).resolve()
MOST_VERSIONS = 14


class Merge(NamedTuple):
    ours: str
    base: str
    theirs: str


def output(*command: str | Path) -> str:
    return subprocess.run(command, capture_output=True, check=True).stdout.decode()


class Peer(Laptop):
    def __init__(self, folder: Path, *how: str) -> None:
        super().__init__(folder.parent, folder.name, scale=10, program=PROGRAM)
        self.export = folder.with_suffix(".export")
        self.join(*how, site=self.name, kbit=100_000)

    def imports(self, texts: list[str]) -> None:
        self.export.mkdir(exist_ok=True)
        for number, text in enumerate(texts):
            (self.export / str(number)).write_bytes(text.encode())
        self.cli("import", "--force", self.export)

    def rests(self) -> None:
        until("it rests", lambda: (status := self.status())["confirmed"] and status["reach"] == "everyone")


def merges(repository: str) -> Iterator[Merge]:
    for file in output("git", "-C", repository, "ls-files", "*.md").splitlines():
        log = output("git", "-C", repository, "log", f"-{MOST_VERSIONS}", "--diff-filter=AM", "--format=%h", file)
        versions = [output("git", "-C", repository, "show", f"{commit}:{file}") for commit in log.split()]
        yield from map(Merge, versions, versions[1:], versions[2:])


def by_git(merge: Merge, scratch: Path) -> str | None:
    for name, text in merge._asdict().items():
        (scratch / name).write_bytes(text.encode())
    with suppress(subprocess.CalledProcessError):
        return output("git", "merge-file", "-p", *(scratch / name for name in Merge._fields))
    return None


def by_words(old: str, new: str) -> list[tuple[int, int, str]]:
    before, after = (re.findall(r"\S+|\s", text) for text in (old, new))
    changes = reversed(difflib.SequenceMatcher(None, before, after).get_opcodes())
    return [(len("".join(before[:a])), len("".join(before[a:b])), "".join(after[c:d]))
            for kind, a, b, c, d in changes if kind != "equal"]


def by_import(cases: list[Merge], are_apart: bool, scratch: Path) -> list[tuple[str, bool]]:
    """Each text, and whether it has a conflict. The colleague types before the import, or imports while apart."""
    ada = Peer(scratch / "ada", "init")
    bo = Peer(scratch / "bo", "join", ada.cli("invite"))
    try:
        bo.rests()
        ada.imports([merge.base for merge in cases])
        ada.rests()
        bo.cli("export", bo.export)
        if are_apart:
            bo.stop()
            ada.imports([merge.theirs for merge in cases])
            ada.stop()
            bo.start()
        else:
            for number, merge in enumerate(cases):
                ada.call(f"/v1/docs/{number}/edits", {"id": "theirs", "patches": by_words(merge.base, merge.theirs)})
            ada.rests()
        bo.imports([merge.ours for merge in cases])
        if are_apart:
            ada.start()
        bo.rests()
        ada.rests()
        flagged = {conflict["doc"] for conflict in ada.call("/v1/conflicts")}
        return [(ada.call(f"/v1/docs/{number}")["text"], str(number) in flagged) for number in range(len(cases))]
    finally:
        ada.stop()
        bo.stop()


def main() -> bool:
    cases, is_good = [merge for repository in sys.argv[2:] or ["."] for merge in merges(repository)], True
    for are_apart in False, True:
        with tempfile.TemporaryDirectory() as scratch:
            gits = [by_git(merge, Path(scratch)) for merge in cases]
            results = list(zip(cases, gits, by_import(cases, are_apart, Path(scratch)), strict=True))
        kinds: dict[str, list[bool]] = defaultdict(list)
        for merge, by_them, (text, is_flagged) in results:
            kind = "conflicts to git" if by_them is None else "as git's" if text == by_them else "unlike git's"
            kinds[kind].append(is_flagged)
            if set(text.splitlines()) - {line for side in merge for line in side.splitlines()}:
                kinds["with a line that nobody wrote"].append(is_flagged)
        print("Two imports apart:" if are_apart else "An import after a colleague's edit:")
        for kind, flags in sorted(kinds.items()):
            print(f"  {len(flags)} {kind}, of which {sum(flags)} show a conflict")
        is_good &= len(kinds["as git's"]) >= 9 * len(kinds["unlike git's"])
    return is_good


if __name__ == "__main__":
    sys.exit(not main())
