"""One real peer on loopback, driven as its user would drive it. Every rig in Python builds on this."""

import http.client
import json
import os
import re
import secrets
import select
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

PROGRAM = Path(os.environ.get("DRIFTLINE", "target/release/driftline")).resolve()
TEXT, CLOSE, PING, PONG = 1, 8, 9, 10  # A WebSocket's kinds of frame.


class Refused(Exception):
    """A peer answered with an error."""


UNANSWERED = (OSError, Refused, http.client.HTTPException)


def soon(condition: Callable[[], object], seconds: float = 60, every: float = 0.1) -> bool:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(*UNANSWERED):
            if condition():
                return True
        time.sleep(every)
    return False


def until(what: str, condition: Callable[[], object], seconds: float = 300, every: float = 0.05) -> None:
    if not soon(condition, seconds, every):
        raise TimeoutError(f"gave up waiting until {what}")


def free_address(kind: socket.SocketKind) -> str:
    """Below the ports that the kernel hands out, which any other program could take while a peer is stopped."""
    while True:
        port = 10_000 + secrets.randbelow(22_000)
        with socket.socket(type=kind) as probe, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return f"127.0.0.1:{port}"


def path(doc: str) -> str:
    return "/v1/docs/" + urllib.parse.quote(doc, safe="")


class Laptop:
    keeps_connections = False  # Whether each thread uses one for all its requests to a process.
    keeps_a_log = True

    def __init__(self, root: Path, name: str, scale: float, program: Path = PROGRAM, host: str = "") -> None:
        """With a `host` to itself it has fixed ports, and tries no address but those that it is told."""
        self.root, self.name, self.scale, self.program, self.host = root, name, scale, program, host
        self.dir, self.edits = root / name, 0
        self.http = f"{host}:17700" if host else free_address(socket.SOCK_STREAM)
        self.listen = self.advertised = f"{host}:17701" if host else free_address(socket.SOCK_DGRAM)
        self.process: subprocess.Popen[bytes] | None = None
        self.local = threading.local()

    def line(self, *words: object) -> list[str]:
        return [str(word) for word in (self.program, *words, "--dir", self.dir)]

    def command(self, *words: object, timeout: float = 600, **options: Any) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.line(*words), capture_output=True, text=True, timeout=timeout, **options)

    def cli(self, *words: object, check: bool = True, **options: Any) -> str:
        ran = self.command(*words, **options)
        if check and ran.returncode:
            raise Refused(ran.stderr)
        return ran.stdout.strip()

    def prepare(self, *how: object, site: str = "", kbit: int = 0) -> None:
        """`how` is `init`, or `join` and a ticket."""
        flags = ["--name", self.name, "--http", self.http, "--listen", self.listen, *["--site", site] * bool(site)]
        flags += ["--advertise", self.advertised, "--proxy", "none"] * bool(self.host)
        ran = self.command(*how, *flags, *["--up-kbit", kbit, "--down-kbit", kbit] * bool(kbit))
        if ran.returncode:
            raise Refused(ran.stderr)
        if self.host:
            self.configure(mdns=False)

    def join(self, *how: object, site: str = "", kbit: int = 0) -> None:
        self.prepare(*how, site=site, kbit=kbit)
        self.start()
        until(f"{self.name} is a member", lambda: self.status()["state"] == "member")

    def configure(self, **settings: object) -> None:
        config = self.dir / "config.toml"
        for key, value in settings.items():
            config.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", config.read_text()))

    def launch(self, *flags: str, scale: float = 0, **options: Any) -> None:
        """It ends when this program does."""
        line = self.line("run", "--clock-scale", scale or self.scale, "--until-stdin-closes", *flags)
        with open(self.root / f"{self.name}.log" if self.keeps_a_log else os.devnull, "a") as log:
            self.process = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=log, stderr=log, **options)

    def start(self, *flags: str, **options: Any) -> None:
        self.launch(*flags, **options)
        until(f"{self.name} answers", self.status)

    @property
    def pid(self) -> int:
        assert self.process, f"{self.name} is not running"
        return self.process.pid

    def stop(self, how: signal.Signals = signal.SIGTERM, timeout: float | None = None) -> None:
        if self.process:
            self.process.send_signal(how)
            self.process.wait(timeout)

    def token(self) -> str:
        return (self.dir / "api-token").read_text().strip()

    def request(self, where: str, body: object, method: str | None, timeout: float) -> tuple[int, bytes]:
        local, process = self.local, self.process
        if not self.keeps_connections or not process or getattr(local, "process", None) is not process:
            local.connection = http.client.HTTPConnection(self.http, timeout=timeout)
            local.headers = {"Authorization": f"Bearer {self.token()}", "Content-Type": "application/json"}
        elif local.connection.sock:
            local.connection.sock.settimeout(timeout)
        local.process, data = None, None if body is None else json.dumps(body).encode()
        try:
            local.connection.request(method or ("GET" if body is None else "POST"), where, data, local.headers)
            reply = local.connection.getresponse()
            # The token may have been read just before the peer mended its file.
            is_kept = self.keeps_connections and reply.status not in (http.client.BAD_REQUEST, http.client.UNAUTHORIZED)
            answer, local.process = reply.read(), process if is_kept else None
            return reply.status, answer
        finally:
            if not local.process:
                local.connection.close()

    def call(self, where: str, body: object = None, method: str | None = None) -> Any:
        status, answer = self.request(where, body, method, timeout=200)
        if status >= http.client.BAD_REQUEST:
            raise Refused(status, answer[:200])
        return json.loads(answer or "null")

    def status(self) -> Any:
        return self.call("/v1/status")

    def text(self, doc: str = "log") -> str:
        return str(self.call(path(doc))["text"])

    def new_id(self) -> str:
        self.edits += 1
        return f"{self.name}-{self.edits}"

    def write(self, doc: str, text: str) -> None:
        self.call(path(doc), method="PUT")
        self.call(path(doc) + "/append", {"id": self.new_id(), "text": text})

    def edit(self, doc: str, *patches: tuple[int, int, str]) -> None:
        self.call(path(doc) + "/edits", {"id": self.new_id(), "patches": patches})

    def opened(self, doc: str) -> socket.socket:
        """A WebSocket that nobody reads, which keeps the document open."""
        return WebSocket(self, path(doc) + "/live").stream


def start(*laptops: Laptop) -> None:
    for laptop in laptops:
        laptop.start()


def stop(*laptops: Laptop) -> None:
    for laptop in laptops:
        laptop.stop()


class WebSocket:
    def __init__(self, peer: Laptop, where: str = "/v1/live", timeout: float = 120) -> None:
        host, port = peer.http.split(":")
        request = (
            f"GET {where} HTTP/1.1\r\nHost: {peer.http}\r\nAuthorization: Bearer {peer.token()}\r\n"
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        )
        self.stream, self.timeout = socket.create_connection((host, int(port)), timeout), timeout
        self.buffer, self.part = bytearray(), b""
        self.stream.sendall(request.encode())
        while b"\r\n\r\n" not in self.buffer:
            self.fill()
        head, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
        if b" 101 " not in head[:20]:
            self.stream.close()
            raise Refused("no WebSocket")

    def fill(self) -> None:
        if not (more := self.stream.recv(1 << 16)):
            raise ConnectionAbortedError("closed")
        self.buffer += more

    def send(self, *messages: object) -> None:
        self.stream.sendall(b"".join(frame(TEXT, json.dumps(it).encode()) for it in messages))

    def receive(self, seconds: float) -> Any:
        """The next message, or None if nothing comes in that time."""
        while True:
            if len(self.buffer) >= 2:
                first, size, start = self.buffer[0], self.buffer[1], 2
                if size > 125:
                    start = 4 if size == 126 else 10
                    size = int.from_bytes(self.buffer[2:start], "big")
                if len(self.buffer) >= start + size:
                    data = bytes(self.buffer[start : start + size])
                    del self.buffer[: start + size]
                    if first & 15 == CLOSE:
                        raise ConnectionAbortedError("closed")
                    if first & 15 == PING:
                        self.stream.sendall(frame(PONG, data))
                    elif first & 15 <= TEXT:
                        self.part += data
                        if first & 128:
                            data, self.part = self.part, b""
                            return json.loads(data)
                    continue
            poll = select.poll()
            poll.register(self.stream, select.POLLIN)
            if not poll.poll(max(0, seconds) * 1000):
                return None
            self.fill()

    def next(self, *kinds: str) -> Any:
        """The next message of one of these types, or None if the peer closes the socket."""
        with suppress(ConnectionAbortedError):
            while message := self.receive(self.timeout):
                if message["type"] in kinds:
                    return message
            raise TimeoutError(f"no message of {kinds}")


def frame(kind: int, data: bytes) -> bytes:
    size = len(data)
    long = struct.pack(">BH", 254, size) if size < 65536 else struct.pack(">BQ", 255, size)
    return bytes([128 + kind]) + (bytes([128 + size]) if size < 126 else long) + bytes(4) + data
