"""One real peer on loopback, driven as its user would drive it."""

import http.client
import json
import os
import signal
import socket
import subprocess
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAM = Path(os.environ.get("DRIFTLINE", "target/release/driftline")).resolve()
LINK_PORT, HTTP_PORT = 17701, 17700


class Refused(Exception):
    """A peer answered with an error."""


UNANSWERED = (OSError, Refused, http.client.HTTPException)


def until(what: str, condition: Callable[[], object], seconds: float = 180) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except UNANSWERED:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"gave up waiting until {what}")


def path(doc: str) -> str:
    return "/v1/docs/" + urllib.parse.quote(doc, safe="")


class Laptop:
    def __init__(self, root: Path, name: str, site: str, host: str) -> None:
        self.name, self.site, self.host = name, site, host
        self.dir, self.log = root / name, root / f"{name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.edits = 0

    def cli(self, *words: object) -> str:
        command = [str(word) for word in (PROGRAM, *words, "--dir", self.dir)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=300, check=True).stdout.strip()

    def set_up(self, *how: str, kbit: int = 10_000) -> None:
        """`how` is `init`, or `join` and a ticket."""
        link = f"{self.host}:{LINK_PORT}"
        addresses = ["--listen", link, "--advertise", link, "--http", f"{self.host}:{HTTP_PORT}", "--proxy", "none"]
        self.cli(*how, "--name", self.name, "--site", self.site, *addresses, "--up-kbit", kbit, "--down-kbit", kbit)
        self.configure("mdns = true", "mdns = false")
        self.start()
        until(f"{self.name} is a member", lambda: self.status()["state"] == "member")

    def configure(self, old: str, new: str) -> None:
        config = self.dir / "config.toml"
        config.write_text(config.read_text().replace(old, new))

    def start(self, scale: int = 20) -> None:
        command = [str(PROGRAM), "run", "--dir", str(self.dir), "--clock-scale", str(scale), "--until-stdin-closes"]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        until(f"{self.name} answers", self.status)

    @property
    def pid(self) -> int:
        assert self.process, f"{self.name} is not running"
        return self.process.pid

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        if self.process:
            self.process.send_signal(how)
            self.process.wait()
            self.process = None

    def token(self) -> str:
        return (self.dir / "api-token").read_text().strip()

    def call(self, method: str, where: str, body: object = None) -> Any:
        connection = http.client.HTTPConnection(self.host, HTTP_PORT, timeout=120)
        headers = {"Authorization": f"Bearer {self.token()}", "Content-Type": "application/json"}
        try:
            connection.request(method, where, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            answer = reply.read()
        finally:
            connection.close()
        if reply.status >= http.client.BAD_REQUEST:
            raise Refused(reply.status, answer[:200])
        return json.loads(answer)

    def get(self, where: str) -> Any:
        return self.call("GET", where)

    def status(self) -> Any:
        return self.get("/v1/status")

    def text(self, doc: str) -> str:
        return str(self.get(path(doc))["text"])

    def next_id(self) -> str:
        self.edits += 1
        return f"{self.name}-{self.edits}"

    def append(self, doc: str, text: str) -> None:
        self.call("PUT", path(doc))
        self.call("POST", path(doc) + "/append", {"id": self.next_id(), "text": text})

    def edit(self, doc: str, *patches: tuple[int, int, str]) -> None:
        self.call("POST", path(doc) + "/edits", {"id": self.next_id(), "patches": patches})

    def insert_after(self, doc: str, line: str, text: str) -> None:
        self.edit(doc, (self.text(doc).index(line) + len(line), 0, text))

    def delete(self, doc: str, line: str) -> None:
        self.edit(doc, (self.text(doc).index(line), len(line), ""))

    def open(self, doc: str) -> socket.socket:
        """A WebSocket that nobody reads, which keeps the document open."""
        stream = socket.create_connection((self.host, HTTP_PORT))
        stream.sendall(
            f"GET {path(doc)}/live HTTP/1.1\r\nHost: {self.host}\r\nAuthorization: Bearer {self.token()}\r\n"
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode()
        )
        if b" 101 " not in stream.recv(64):
            raise Refused("no WebSocket")
        return stream


def start(*laptops: Laptop) -> None:
    for laptop in laptops:
        laptop.start()


def stop(*laptops: Laptop) -> None:
    for laptop in laptops:
        laptop.stop()
