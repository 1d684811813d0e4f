#!/usr/bin/env python3
"""Holds `import` against `git merge-file`, on two real peers: import_merges.py PROGRAM [REPOSITORY...]

The merges come from the history of each repository's Markdown. Few commits are merges, so each three versions of a file
in a row make one: the middle is the base, and its two neighbours are the sides. It fails if under 90% of git's clean
merges equal ours.
"""
import difflib
import json
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

PROGRAM = Path(sys.argv[1]).resolve()
MOST_VERSIONS = 14


class Merge(NamedTuple):
    ours: str
    base: str
    theirs: str


def output(*command: str | Path) -> str:
    return subprocess.run(command, capture_output=True, check=True).stdout.decode()


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while time.monotonic() < deadline:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError


def free_address(kind: socket.SocketKind) -> str:
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


class Peer:
    def __init__(self, folder: Path, *how: str) -> None:
        self.folder, self.export, self.http = folder, folder.with_suffix(".export"), free_address(socket.SOCK_STREAM)
        self.command(*how, "--name", folder.name, "--site", folder.name, "--http", self.http,
                     "--listen", free_address(socket.SOCK_DGRAM), "--up-kbit", "100000", "--down-kbit", "100000")
        self.start()

    def start(self) -> None:
        command: list[str | Path] = [PROGRAM, "run", "--clock-scale", "10", "--dir", self.folder]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda: self.ask("status"))

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def command(self, *words: str | Path) -> str:
        return output(PROGRAM, *words, "--dir", self.folder).strip()

    def ask(self, path: str, body: object = None) -> Any:
        token = (self.folder / "api-token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(f"http://{self.http}/v1/{path}", data, headers)) as answer:
            return json.load(answer)

    def imports(self, texts: list[str]) -> None:
        self.export.mkdir(exist_ok=True)
        for number, text in enumerate(texts):
            (self.export / str(number)).write_bytes(text.encode())
        self.command("import", "--force", self.export)

    def rests(self) -> None:
        until(lambda: (status := self.ask("status"))["confirmed"] and status["reach"] == "everyone")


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
    bo = Peer(scratch / "bo", "join", ada.command("invite"))
    try:
        bo.rests()
        ada.imports([merge.base for merge in cases])
        ada.rests()
        bo.command("export", bo.export)
        if are_apart:
            bo.stop()
            ada.imports([merge.theirs for merge in cases])
            ada.stop()
            bo.start()
        else:
            for number, merge in enumerate(cases):
                ada.ask(f"docs/{number}/edits", {"id": "theirs", "patches": by_words(merge.base, merge.theirs)})
            ada.rests()
        bo.imports([merge.ours for merge in cases])
        if are_apart:
            ada.start()
        bo.rests()
        ada.rests()
        flagged = {conflict["doc"] for conflict in ada.ask("conflicts")}
        return [(ada.ask(f"docs/{number}")["text"], str(number) in flagged) for number in range(len(cases))]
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
