#!/usr/bin/env python3
"""guest.py LINUX GUEST...: puts a build for another system in a Linux fleet, and accounts for every edit.

LINUX is the fleet's program. GUEST is the command that runs the other, such as `wine driftline.exe`.
"""

import itertools
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parent.parent))
from laptop import Laptop, until

KILLS = 5
PATIENCE_SECONDS = 300
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Peer(Laptop):
    def __init__(self, runner: list[str], root: Path, name: str) -> None:
        super().__init__(root, name, scale=5)
        self.runner = runner

    def line(self, *words: object) -> list[str]:
        """Its folder is named from the root, which reads the same on every system."""
        return [*self.runner, *map(str, words), "--dir", self.name]

    def cli(self, *words: object, check: bool = True, text: str = "", **options: Any) -> str:
        line = self.line(*words)
        # Not pipes, which Wine's own servers would keep open.
        with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as errors:
            status = subprocess.run(line, cwd=self.root, input=text.encode(), stdout=out, stderr=errors).returncode
            out.seek(0)
            errors.seek(0)
            assert (status == 0) == check, f"{line} ended with {status}: {errors.read()!r}"
            return (out if check else errors).read().decode()

    def start(self, *flags: str, **options: Any) -> None:
        self.launch(*flags, cwd=self.root, **options)
        until(f"{self.name} is in", lambda: self.status()["state"] != "joining")

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def shut_down(self) -> None:
        self.cli("stop")
        assert self.process and self.process.wait(PATIENCE_SECONDS) == 0


def write(peer: Peer, saved: list[str], done: threading.Event) -> None:
    """Appends line after line. One that gets no answer is sent again under its id."""
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        line = f"{peer.name} {number} Tromsø"
        body = {"id": line, "text": f"{line}\n"}
        until(f"{line} is saved", lambda body=body: peer.call("/v1/docs/log/append", body))  # type: ignore[misc]
        saved.append(line)
        time.sleep(0.01)


def kills_under_load(base: Peer, hut: Peer, guest: Peer) -> str:
    done = threading.Event()
    saved: dict[Peer, list[str]] = {base: [], guest: []}
    writers = [threading.Thread(target=write, args=(peer, lines, done), daemon=True) for peer, lines in saved.items()]
    for writer in writers:
        writer.start()
    for _ in range(KILLS):
        enough = len(saved[guest]) + 40
        until("the guest has saved more", lambda enough=enough: len(saved[guest]) >= enough)  # type: ignore[misc]
        guest.kill()
        guest.start()
    done.set()
    for writer in writers:
        writer.join()
    lines = sorted(["Day 1.", *saved[base], *saved[guest]])
    until("each line stands once", lambda: sorted(hut.text("log").splitlines()) == lines)
    until("all agree", lambda: base.text("log") == hut.text("log") == guest.text("log"))
    assert guest.call("/v1/losses") == []
    return f"killed {KILLS} times while it saved {len(saved[guest])} lines; all {len(lines)} stand once on each peer"


def notable_outcomes(peer: Peer) -> dict[str, str]:
    """The last lines of the log are reported too, as exact, if no checkpoint had them at the removal."""
    reports = peer.call("/v1/reports")
    return {it["id"]: it["outcome"] for it in reports if (it["doc"], it["outcome"]) != ("log", "exact")}


def return_from_a_removal(base: Peer, hut: Peer, guest: Peer) -> str:
    base.cli("append", "plan", text="north\nOLD ROUTE\nsouth\n")
    until("the guest has the plan", lambda: "south" in guest.text("plan"))
    guest.shut_down()
    base.cli("remove", guest.name)
    base.call("/v1/docs/plan/edits", {"id": "cut", "patches": [[6, 10, ""]]})
    until("cleanup has passed it", lambda: all(peer.call("/v1/docs/plan")["markers"] == 0 for peer in (base, hut)))
    until("the hut has the deletion", lambda: hut.text("plan") == "north\nsouth\n")
    for peer in (base, hut):
        peer.shut_down()
    guest.start()
    guest.call("/v1/docs/plan/edits", {"id": "beside", "patches": [[9, 0, "[crevasse]"]]})
    guest.call("/v1/docs/plan/append", {"id": "apart", "text": "east\n"})
    guest.kill()
    for peer in (guest, base, hut):
        peer.start()
    home = "north\n[crevasse]south\neast\n"
    until("its edits are home", lambda: all(peer.text("plan") == home for peer in (base, hut, guest)))
    outcomes = {"beside": "moved", "apart": "exact"}
    until("each is reported", lambda: notable_outcomes(guest) == outcomes)
    until("it is a member again", lambda: guest.status()["state"] == "member")
    return "came back from a removal, with one edit reported as moved and one as exact"


def files(base: Peer, guest: Peer) -> str:
    guest.cli("export", "files")
    plan = guest.root / "files/plan"
    plan.write_text(plan.read_text() + "west\n")
    guest.cli("import", "files")
    until("the import has arrived", lambda: base.text("plan").endswith("west\n"))
    base.cli("append", "plan", text="home\n")
    until("the guest has it", lambda: guest.text("plan").endswith("home\n"))
    guest.cli("export", "files")
    assert plan.read_text() == base.text("plan")
    assert "already running" in guest.cli("run", check=False)
    with DIRECT.open(f"http://{guest.http}/") as page:
        assert b"/assets/" in page.read()
    return "exported, imported, served its page, and kept a second process out"


def copies(lone: Peer) -> str:
    """A lone voter decides after a kill, and does not on a copy of its folder."""
    lone.join("init")
    lone.cli("append", "log", text="one\n")
    lone.kill()
    lone.start()
    lone.cli("invite")
    lone.shut_down()
    lone.cli("doctor")
    folder = lone.root / lone.name
    shutil.copytree(folder.rename(lone.root / "original"), folder)
    lone.start()
    until("it knows the copy", lambda: "copy" in (lone.status()["problem"] or ""))
    return "took its folder for its own after a kill, and a copy of it for a copy"


def main(linux: str, *other: str) -> None:
    home = Path(tempfile.mkdtemp(prefix="driftline-guest-"))
    print(f"Folders and logs are in {home}, until all has passed.", flush=True)
    base, hut = (Peer([str(Path(linux).resolve())], home, name) for name in ("base", "hut"))
    guest, lone = (Peer(list(other), home, name) for name in ("guest", "lone"))
    with ExitStack() as stack:
        for peer in (base, hut, guest, lone):
            stack.callback(peer.kill)
        base.join("init")
        base.cli("append", "log", text="Day 1.\n")
        for peer in (hut, guest):
            peer.join("join", base.cli("invite").strip())
        base.cli("voters", "base", "hut")
        print("The guest", kills_under_load(base, hut, guest), flush=True)
        print("The guest", return_from_a_removal(base, hut, guest), flush=True)
        print("The guest", files(base, guest), flush=True)
        print("The guest", copies(lone), flush=True)
    shutil.rmtree(home)


if __name__ == "__main__":
    main(*sys.argv[1:])
