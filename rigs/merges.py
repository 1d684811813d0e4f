#!/usr/bin/env python3
"""How many garbled merges show a conflict at the right place, and how many good ones show any. On real peers.

    rigs/merges.py FOLDER

Each folder in FOLDER is one merge: the files `base`, `ours`, `theirs` and, if a person has merged them, `merged`.
Without that, git's result stands in for it where git finds no conflict. The two sides are made on peers that are
apart, and the text is read on a third. See journal/seals.md.
"""

import difflib
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from itertools import accumulate, pairwise
from pathlib import Path

from laptop import Laptop, start, stop, until

Patch = tuple[int, int, str]
Stretch = tuple[int, int]


@dataclass(frozen=True)
class Merge:
    base: str
    ours: str
    theirs: str
    by_git: str | None
    by_hand: str | None


def read_merge(folder: Path) -> Merge:
    texts = {file.name: file.read_bytes().decode() for file in folder.iterdir()}
    git = subprocess.run(["git", "merge-file", "-p", "ours", "base", "theirs"], cwd=folder, capture_output=True)
    by_git = None if git.returncode else git.stdout.decode()
    return Merge(texts["base"], texts["ours"], texts["theirs"], by_git, texts.get("merged", by_git))


def lines(text: str) -> list[str]:
    return text.splitlines(keepends=True)


def words(text: str) -> list[str]:
    return re.findall(r"\S+|\s", text)


def patches(old: str, new: str, units: list[Callable[[str], list[str]]], offset: int = 0) -> Iterator[Patch]:
    """From right to left. What differs in the first of `units` is compared again in the next."""
    if not units:
        yield offset, len(old), new
        return
    before, after = units[0](old), units[0](new)
    starts = list(accumulate(map(len, before), initial=offset))
    for kind, i, j, k, m in reversed(difflib.SequenceMatcher(None, before, after).get_opcodes()):
        if kind != "equal":
            yield from patches("".join(before[i:j]), "".join(after[k:m]), units[1:], starts[i])


def phrases(text: str) -> Iterator[tuple[str, Stretch]]:
    """Each word, and each two in a row within a line."""
    for line in re.finditer(r".+", text):
        found = [(line.start() + it.start(), line.start() + it.end()) for it in re.finditer(r"\S+", line[0])]
        for begin, end in found + [(first[0], second[1]) for first, second in pairwise(found)]:
            yield " ".join(text[begin:end].split()), (begin, end)


@cache
def garbled_parts(merge: Merge, text: str) -> list[Stretch]:
    """Wording that no version has, and lines that stand more often than in any."""
    versions = [it for it in (merge.base, merge.ours, merge.theirs, merge.by_git, merge.by_hand) if it is not None]
    if text in versions:
        return []
    known = {phrase for version in versions for phrase, _ in phrases(version)}
    *counts, ours = (Counter(map(str.strip, it.split("\n"))) for it in (*versions, text))
    repeated = {line for line, count in ours.items() if all(count > it[line] for it in counts)}
    parts = [where for phrase, where in phrases(text) if phrase not in known]
    return parts + [line.span() for line in re.finditer(r"(?m)^.*\w.*", text) if line[0].strip() in repeated]


BY_PATCH: dict[str, list[Callable[[str], list[str]]]] = {"words": [lines, words], "characters": [lines, words, list]}
WAYS = [*BY_PATCH, "imports-apart", "import-after-edit"]


def write(folder: Path, way: str, texts: dict[str, str]) -> None:
    (folder / way).mkdir(parents=True, exist_ok=True)
    for name, text in texts.items():
        (folder / way / name).write_bytes(text.encode())


def make_side(peer: Laptop, folder: Path, merges: dict[str, Merge], side: Callable[[Merge], str]) -> None:
    for name, merge in merges.items():
        for way, units in BY_PATCH.items():
            peer.edit(f"{way}/{name}", *patches(merge.base, side(merge), units))
    write(folder, "imports-apart", {name: side(merge) for name, merge in merges.items()})
    peer.cli("import", folder)


def await_rest(*peers: Laptop) -> None:
    for _ in range(3):
        until("all have everything", lambda: all(peer.status()["reach"] == "everyone" for peer in peers), 600)
        time.sleep(2)


def judge(reader: Laptop, merges: dict[str, Merge]) -> None:
    conflicts = reader.call("/v1/conflicts")
    print("| Edits | Garbled, flagged there | Good, flagged | Equal to git's |\n|---|--:|--:|--:|")
    for way in WAYS:
        columns: list[dict[str, bool]] = [{}, {}, {}]
        for name, merge in merges.items():
            doc = f"{way}/{name}"
            text = reader.text(doc)
            shown = [(it["position"], it["position"] + len(it["text"])) for it in conflicts if it["doc"] == doc]
            if parts := garbled_parts(merge, text):
                columns[0][name] = any(a < d and c < b for a, b in parts for c, d in shown)
                if not columns[0][name]:
                    print(f"missed {doc}: {text[slice(*parts[0])]!r}", file=sys.stderr)
            if text == merge.by_hand:
                columns[1][name] = bool(shown)
                if shown:
                    print(f"needless {doc}: {text[slice(*shown[0])][:200]!r}", file=sys.stderr)
            if merge.by_git is not None:
                columns[2][name] = text == merge.by_git
        print(f"| {way} |", *(f"{sum(column.values())} of {len(column)} |" for column in columns))
    print(f"\n{sum(len(it['sides']) > 1 for it in conflicts)} of {len(conflicts)} conflicts have both wordings.\n")


def main(corpus: Path, root: Path) -> None:
    merges = {f"{folder.name}.txt": read_merge(folder) for folder in sorted(corpus.iterdir())}
    names = ["reader", "shore", "ship"]
    reader, shore, ship = (Laptop(root, name, scale=20, host=f"127.0.0.{2 + n}") for n, name in enumerate(names))
    try:
        reader.join("init", site=reader.name, kbit=10_000)
        for peer in shore, ship:
            peer.join("join", reader.cli("invite"), site=peer.name, kbit=10_000)
        reader.cli("voters", "reader")
        for way in WAYS:
            write(root / "first", way, {name: merge.base for name, merge in merges.items()})
        reader.cli("import", root / "first")
        await_rest(reader, shore, ship)
        for peer in shore, ship:
            peer.cli("export", root / f"{peer.name}-files")

        stop(reader, shore)
        make_side(ship, root / "ship-files", merges, lambda merge: merge.ours)
        stop(ship)
        start(reader, shore)
        until("the shore has caught up", lambda: shore.status()["confirmed"])
        for name, merge in merges.items():
            shore.edit(f"import-after-edit/{name}", *patches(merge.base, merge.theirs, BY_PATCH["words"]))
        write(root / "shore-files", "import-after-edit", {name: merge.ours for name, merge in merges.items()})
        make_side(shore, root / "shore-files", merges, lambda merge: merge.theirs)
        # Long enough for any seal of the shore's to have served.
        time.sleep(25)
        stop(shore)
        start(ship)
        until("the ship has handed in", lambda: ship.status()["confirmed"] and ship.status()["reach"] != "this-peer")
        print("With the shore's author away:\n")
        judge(reader, merges)
        start(shore)
        await_rest(reader, shore, ship)
        print("Once it is back:\n")
        judge(reader, merges)
    finally:
        stop(reader, shore, ship)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(sys.argv[1]), Path(scratch))
