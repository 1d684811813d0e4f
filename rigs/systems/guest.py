#!/usr/bin/env python3
"""guest.py LINUX GUEST...: puts a build for another system in a Linux fleet, and accounts for every edit.

LINUX is the fleet's program. GUEST is the command that runs the other, such as `wine driftline.exe`.
"""

import itertools
import json
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from http.client import HTTPException
from pathlib import Path
from typing import Any

KILLS = 5
PATIENCE_SECONDS = 300
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
NO_ANSWER = (OSError, HTTPException)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def can_bind(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind((host, int(port)))
    return True


def until(what: str, check: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            if check():
                return
        except NO_ANSWER:
            pass
        time.sleep(0.05)
    raise AssertionError(f"gave up waiting until {what}")


class Peer:
    def __init__(self, program: list[str], home: Path, name: str) -> None:
        self.program, self.home, self.name = program, home, name
        self.http, self.listen = free_address(), free_address()
        self.process: subprocess.Popen[bytes] | None = None

    def command(self, *words: str, text: str = "", must_work: bool = True) -> str:
        line = [*self.program, *words, "--dir", self.name]
        # Not pipes, which Wine's own servers would keep open.
        with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as errors:
            status = subprocess.run(line, cwd=self.home, input=text.encode(), stdout=out, stderr=errors).returncode
            out.seek(0)
            errors.seek(0)
            assert (status == 0) == must_work, f"{line} ended with {status}: {errors.read()!r}"
            return (out if must_work else errors).read().decode()

    def set_up(self, *words: str) -> None:
        self.command(*words, "--name", self.name, "--http", self.http, "--listen", self.listen)
        self.start()

    def start(self) -> None:
        with (self.home / f"{self.name}.log").open("a") as log:
            line = [*self.program, "run", "--dir", self.name, "--clock-scale", "5"]
            self.process = subprocess.Popen(line, cwd=self.home, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        until(f"{self.name} is in", lambda: self.status()["state"] != "joining")

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            # Wine's server holds a process's sockets until it has noticed the death.
            until(f"the port of {self.name} is free", lambda: can_bind(self.listen))

    def stop(self) -> None:
        self.command("stop")
        assert self.process and self.process.wait(PATIENCE_SECONDS) == 0

    def ask(self, path: str, body: object = None) -> Any:
        token = (self.home / self.name / "api-token").read_text()
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{self.http}/v1{path}", data, {"Authorization": f"Bearer {token}"})
        with DIRECT.open(request, timeout=60) as reply:
            return json.load(reply)

    def status(self) -> Any:
        return self.ask("/status")

    def text(self, doc: str) -> str:
        return str(self.ask(f"/docs/{doc}")["text"])


def write(peer: Peer, saved: list[str], done: threading.Event) -> None:
    """Appends line after line. One that gets no answer is sent again under its id."""
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        line = f"{peer.name} {number} Tromsø"
        body = {"id": line, "text": f"{line}\n"}
        until(f"{line} is saved", lambda body=body: peer.ask("/docs/log/append", body))  # type: ignore[misc]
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
    assert guest.ask("/losses") == []
    return f"killed {KILLS} times while it saved {len(saved[guest])} lines; all {len(lines)} stand once on each peer"


def notable_outcomes(peer: Peer) -> dict[str, str]:
    """The last lines of the log are reported too, as exact, if no checkpoint had them at the removal."""
    return {it["id"]: it["outcome"] for it in peer.ask("/reports") if (it["doc"], it["outcome"]) != ("log", "exact")}


def return_from_a_removal(base: Peer, hut: Peer, guest: Peer) -> str:
    base.command("append", "plan", text="north\nOLD ROUTE\nsouth\n")
    until("the guest has the plan", lambda: "south" in guest.text("plan"))
    guest.stop()
    base.command("remove", guest.name)
    base.ask("/docs/plan/edits", {"id": "cut", "patches": [[6, 10, ""]]})
    until("cleanup has passed it", lambda: base.ask("/docs/plan")["markers"] == hut.ask("/docs/plan")["markers"] == 0)
    until("the hut has the deletion", lambda: hut.text("plan") == "north\nsouth\n")
    for peer in (base, hut):
        peer.stop()
    guest.start()
    guest.ask("/docs/plan/edits", {"id": "beside", "patches": [[9, 0, "[crevasse]"]]})
    guest.ask("/docs/plan/append", {"id": "apart", "text": "east\n"})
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
    guest.command("export", "files")
    plan = guest.home / "files/plan"
    plan.write_text(plan.read_text() + "west\n")
    guest.command("import", "files")
    until("the import has arrived", lambda: base.text("plan").endswith("west\n"))
    base.command("append", "plan", text="home\n")
    until("the guest has it", lambda: guest.text("plan").endswith("home\n"))
    guest.command("export", "files")
    assert plan.read_text() == base.text("plan")
    assert "already running" in guest.command("run", must_work=False)
    with DIRECT.open(f"http://{guest.http}/") as page:
        assert b"/assets/" in page.read()
    return "exported, imported, served its page, and kept a second process out"


def copies(lone: Peer) -> str:
    """A lone voter decides after a kill, and does not on a copy of its folder."""
    lone.set_up("init")
    lone.command("append", "log", text="one\n")
    lone.kill()
    lone.start()
    lone.command("invite")
    lone.stop()
    lone.command("doctor")
    folder = lone.home / lone.name
    shutil.copytree(folder.rename(lone.home / "original"), folder)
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
        base.set_up("init")
        base.command("append", "log", text="Day 1.\n")
        for peer in (hut, guest):
            peer.set_up("join", base.command("invite").strip())
        base.command("voters", "base", "hut")
        print("The guest", kills_under_load(base, hut, guest), flush=True)
        print("The guest", return_from_a_removal(base, hut, guest), flush=True)
        print("The guest", files(base, guest), flush=True)
        print("The guest", copies(lone), flush=True)
    shutil.rmtree(home)


if __name__ == "__main__":
    main(*sys.argv[1:])
