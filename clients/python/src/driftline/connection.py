"""A connection to the peer of one folder. While that is stopped anyone can take its port, so it must prove itself."""

import hmac
import json
import math
import os
import secrets
import socket
import sys
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from io import BufferedReader
from pathlib import Path
from typing import Any

from blake3 import blake3

from .errors import NoAnswer, Refused

# How long a peer may stay mute in one try: as long as the patience lasts, within these bounds.
LEAST_SILENCE_SECONDS = 5
MOST_SILENCE_SECONDS = 60
PIECE_BYTES = 1 << 16
USUAL_ADDRESS = "127.0.0.1:7700"


def usual_folder() -> Path:
    """The same as the command line's."""
    if chosen := os.environ.get("DRIFTLINE_DIR"):
        return Path(chosen)
    if sys.platform == "win32":
        return Path(os.environ["LOCALAPPDATA"], "driftline")
    if sys.platform == "darwin":
        return Path.home() / "Library/Application Support/driftline"
    return Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local/share", "driftline")


def _address_in(folder: Path) -> str:
    """A peer that starts on a full disk cannot say where it listens. That is then where its settings say."""
    try:
        return str(json.loads((folder / "running.json").read_text())["http"])
    except (FileNotFoundError, json.JSONDecodeError):
        with suppress(tomllib.TOMLDecodeError):
            return str(tomllib.loads((folder / "config.toml").read_text("utf-8-sig")).get("http", USUAL_ADDRESS))
        raise


class Connection:
    """It is never opened again once it has broken, since the next one needs a proof of its own."""

    def __init__(self, folder: Path, deadline: float = math.inf) -> None:
        self.timeout = min(max(deadline - time.monotonic(), LEAST_SILENCE_SECONDS), MOST_SILENCE_SECONDS)
        # A peer may come back with another port or token.
        try:
            self.token = (folder / "api-token").read_text().strip()
            host, _, port = _address_in(folder).rpartition(":")
        except (FileNotFoundError, json.JSONDecodeError) as error:
            raise NoAnswer(f"no peer is running in {folder}") from error
        host = "127.0.0.1" if host in ("0.0.0.0", "[::]") else host
        self.address = f"{host}:{port}"
        self._http = HTTPConnection(self.address, timeout=self.timeout, blocksize=PIECE_BYTES)
        try:
            self._http.connect()
            self._http.auto_open = 0
            self._challenge()
        except (OSError, HTTPException) as error:
            self.close()
            raise NoAnswer(f"no peer answers at {self.address}: {error}") from error

    @property
    def socket(self) -> socket.socket:
        assert isinstance(self._http.sock, socket.socket)
        return self._http.sock

    def _challenge(self) -> None:
        challenge = secrets.token_hex(16)
        ends = " ".join(f"{end[0]} {end[1]}" for end in (self.socket.getsockname(), self.socket.getpeername()))
        self._http.request("OPTIONS", "/", headers={"Driftline-Challenge": challenge})
        with self._http.getresponse() as answer:
            offered = answer.getheader("Driftline-Proof", "")
        key = blake3(self.token.encode(), derive_key_context="Driftline 2027 proof of the API token").digest()
        if not hmac.compare_digest(
            offered.encode(), blake3(f"{ends} {challenge}".encode(), key=key).hexdigest().encode()
        ):
            raise ConnectionError("what listens there has not shown that it is this folder's peer")

    def ask(self, method: str, path: str, body: object = None) -> Any:
        """An open file is sent piece by piece, and any other `body` as JSON."""
        data = body if body is None or isinstance(body, BufferedReader) else json.dumps(body).encode()
        with _unless_broken(), self._send(method, path, data) as answer:
            return json.loads(answer.read())

    def pieces(self, path: str) -> Iterator[bytes]:
        with _unless_broken(), self._send("GET", path, None) as answer:
            while piece := answer.read(PIECE_BYTES):
                yield piece

    def _send(self, method: str, path: str, data: bytes | BufferedReader | None) -> HTTPResponse:
        # A peer that refuses a large body answers, and hangs up, before all of it is sent.
        with suppress(BrokenPipeError, ConnectionResetError):
            self._http.request(method, path, data, {"Authorization": f"Bearer {self.token}"})
        answer = self._http.getresponse()
        if answer.status >= 400:
            with answer:
                raise Refused(json.loads(answer.read()))
        return answer

    def close(self) -> None:
        self._http.close()


@contextmanager
def _unless_broken() -> Iterator[None]:
    try:
        yield
    except (OSError, HTTPException, json.JSONDecodeError) as error:
        raise NoAnswer(f"the peer did not finish its answer: {error}") from error
