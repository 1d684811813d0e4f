#!/usr/bin/env python3
"""Times the commands on a folder beside git, rsync and ripgrep, and prints the table of docs/performance.md.

    python3 -B rigs/beside.py [DOCUMENTS...]

Each size has so many documents of 2 kB, and then a log of 5 kB for each. Files go to $TMPDIR. It needs Linux, and
sends only to loopback. Every result is checked. Processor time counts the command, the peer and any mirror.
"""

import filecmp
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from laptop import Laptop, WebSocket, path, until

# The peer is still compacting what was imported during some of these.
IDLE_SPELLS, IDLE_SECONDS = 7, 25
WORDS = ["valve", "pump", "winch", "hatch", "filter", "engine", "fuel", "check", "open", "close", "the", "and", "45"]
GIT = ["git", "-c", "user.name=x", "-c", "user.email=x@example.org", "-c", "gc.auto=0", "-c", "maintenance.auto=false"]


class Cost(NamedTuple):
    wall: float
    processor: float

    def __str__(self) -> str:
        return f"{self.wall:.2f} ({self.processor:.2f})"


class Bench:
    """A lone peer, and the cells that have been measured on it."""

    def __init__(self, root: Path) -> None:
        self.root, self.peer = root, Laptop(root, "peer", 1, host=f"127.77.{os.getpid() % 250}.2")
        self.peer.join("init")
        self.pids = [self.peer.pid]
        self.cells: dict[str, tuple[str, str]] = {}
        self.longest_save = 0.0
        self.notes = self.peer.call(path("notes"), method="PUT")["identity"]
        self.peer.call(path("notes"), method="DELETE")

    def cost(self, work: Callable[[], object], is_ours: bool = True) -> Cost:
        def used() -> float:
            running = sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids if is_ours)
            return running + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

        before, began = used(), time.monotonic()
        work()
        return Cost(time.monotonic() - began, used() - before)

    def time(self, what: str, work: Callable[[], object], *rival: list[str], rounds: int = 1) -> None:
        """The middle one of so many rounds, each with the rival's commands right after."""
        ours, theirs = [], []
        for _ in range(rounds):
            with self.somebody_types():
                ours.append(self.cost(work))
            theirs.append(self.cost(lambda: [self.run(line) for line in rival], is_ours=False))
        beside = f"{rival[0][0]} {sorted(theirs)[rounds // 2]}" if rival else ""
        self.cells[what] = (str(sorted(ours)[rounds // 2]), beside)

    def run(self, line: list[str]) -> str:
        return subprocess.run(line, cwd=self.root, check=True, capture_output=True, text=True).stdout

    def cli(self, *words: str) -> Callable[[], str]:
        return lambda: self.peer.cli(*words, cwd=self.root, timeout=3600)

    @contextmanager
    def somebody_types(self) -> Iterator[None]:
        """In a document in the trash, which no command has to write out."""
        is_done = threading.Event()

        def type_on() -> None:
            while not is_done.wait(0.1):
                began = time.monotonic()
                self.peer.call(path(self.notes) + "/append", {"id": self.peer.new_id(), "text": "k"})
                self.longest_save = max(self.longest_save, time.monotonic() - began)

        typist = threading.Thread(target=type_on)
        typist.start()
        try:
            yield
        finally:
            is_done.set()
            typist.join()

    @contextmanager
    def mirror(self, folder: str) -> Iterator[None]:
        process = subprocess.Popen(self.peer.line("mirror", self.root / folder), stdout=subprocess.DEVNULL)
        self.pids.append(process.pid)
        try:
            self.peer.write("last", "The mirror is in step.\n")
            until("the mirror is in step", (self.root / folder / "last").exists, 3600)
            until("it is at rest", lambda: self.cost(lambda: time.sleep(2)).processor < 0.02, 300)
        except TimeoutError:
            print("the mirror does not come to rest", file=sys.stderr)
        try:
            yield
        finally:
            self.pids.pop()
            process.terminate()
            process.wait()

    def time_a_line(self, where: str, doc: str) -> None:
        """Both ways, through the mirror."""
        file = self.root / "out" / doc

        def to_the_file() -> None:
            size, line = file.stat().st_size, f"From a colleague: {self.peer.new_id()}\n"
            self.peer.write(doc, line)
            until("the file has the line", lambda: file.stat().st_size == size + len(line), 600, 0.01)

        def to_the_document() -> None:
            with file.open("a") as log:
                log.write(f"From the folder: {self.peer.new_id()}\n")
            live.next("change")

        self.time(f"`mirror`: a line to {where}", to_the_file, rounds=3)
        live = WebSocket(self.peer, path(doc) + "/live", timeout=600)
        live.next("text")
        self.time(f"`mirror`: a line from {where}", to_the_document, rounds=3)
        live.stream.close()
        until("both are the same", lambda: self.peer.text(doc) == file.read_text(), every=1)


def text_of(rng: random.Random) -> str:
    return "".join(" ".join(rng.choices(WORDS, k=9)) + f" {rng.getrandbits(20)}.\n" for _ in range(36))


def require_same(one: Path, other: Path) -> None:
    names = [str(it.relative_to(one)) for it in one.rglob("*.md")]
    assert len(filecmp.cmpfiles(one, other, names, shallow=False)[0]) == len(names) > 0, "the export differs"


def measure(bench: Bench, documents: int) -> None:
    root, peer, rng = bench.root, bench.peer, random.Random()
    for number in range(documents):
        file = root / f"in/{number // 100}/{number}.md"
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text_of(rng) + "The needle.\n" * (number == 7))
    git = [*GIT, "--git-dir=git", "--work-tree=in"]
    rsync = ["rsync", "--archive", "--fsync", "--exclude=.driftline-bases", "in/", "copy/"]
    bench.run([*git, "init"])
    os.sync()
    add = [*git, "add", "--", ".", ":!.driftline-bases"]
    bench.time("First `import`", bench.cli("import", "in"), add, [*git, "commit", "--quiet", "--message=All"])
    bench.time("First `export`", bench.cli("export", "out"), rsync)
    require_same(root / "in", root / "out")
    bench.time("`import`, unchanged", bench.cli("import", "in"), rsync, rounds=3)
    bench.time("`export`, unchanged", bench.cli("export", "out"), rsync, rounds=3)
    bench.time("`search`", bench.cli("search", "needle"), ["rg", "needle", "in"], rounds=3)
    assert "0/7.md" in peer.cli("search", "needle")
    bench.time("`ls`", bench.cli("ls"), rounds=3)
    with bench.mirror("out"):
        spells = [bench.cost(lambda: time.sleep(IDLE_SECONDS)) for _ in range(IDLE_SPELLS)]
        shares = sorted(it.processor / it.wall for it in spells)
        idle = f"{shares[IDLE_SPELLS // 2]:.2%}, at most {shares[-1]:.2%}"
        bench.cells["An idle `mirror` and its peer, share of a core"] = (idle, "")
        bench.time_a_line("a small file", "0/7.md")

        def make_a_document() -> None:
            peer.write(name := peer.new_id(), "New.\n")
            until("it has a file", (root / "out" / name).exists, 600, 0.01)

        bench.time("`mirror`: a new document", make_a_document, rounds=3)
        for first in range(0, documents * 160, 32_000):
            moments = range(1799000000 + first, 1799032000 + first)
            peer.write("wind", "".join(f"{at} T={rng.uniform(-40, -10):.2f} P=987.1 W=9\n" for at in moments))
        until("the log has its file", lambda: (root / "out/wind").read_text() == peer.text("wind"), 3600, 2)
        bench.time_a_line("the log", "wind")
    bench.cells["Longest wait for a save meanwhile"] = (f"{bench.longest_save:.2f}", "")


def main() -> None:
    sizes, columns = [int(it) for it in sys.argv[1:]] or [2000, 20_000], []
    for documents in sizes:
        with tempfile.TemporaryDirectory(prefix="beside-") as root:
            bench = Bench(Path(root))
            try:
                measure(bench, documents)
            finally:
                bench.peer.stop(signal.SIGKILL)
                print(bench.cells, f"load {os.getloadavg()[0]:.0f}", file=sys.stderr)
            columns.append(bench.cells)
    print("| Seconds (of processor) |" + "".join(f" {it:,} documents | Beside |" for it in sizes))
    print("|---|" + "--:|---|" * len(sizes))
    for what in columns[0]:
        print(f"| {what} |" + "".join(f" {it[what][0]} | {it[what][1]} |" for it in columns))


if __name__ == "__main__":
    main()
