"""The calls that a script makes."""

import json
import math
import os
import secrets
import time
import unicodedata
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

from websockets.exceptions import ConnectionClosedOK, WebSocketException
from websockets.sync.client import ClientConnection, connect

from .connection import Connection, usual_folder
from .errors import Error, InDoubt, NoAnswer, Refused, may_pass
from .files import File, rereadable, save

T = TypeVar("T")

PAUSE_SECONDS = 0.1
PING_SECONDS = 1
# How long a peer can be trusted to know an edit's id, with an hour to spare.
ID_MEMORY_SECONDS = 23 * 3600
# In characters, each of which may take 12 bytes of a URL. The peer's HTTP server reads no URL of over 64 KiB.
LONGEST_SENDABLE_NAME = 4096


@dataclass(frozen=True)
class Document:
    text: str
    identity: str
    """Stands for the name in any call, and still leads to this document once that is renamed."""
    fresh: bool
    """False if others may have made changes that have not reached this peer."""


class Peer:
    """The peer that runs in `folder`. Threads may share this.

    Each call waits up to `patience` seconds for a peer that is stopped, still joining, or short of disk.
    """

    def __init__(self, folder: str | os.PathLike[str] | None = None, patience: float = math.inf) -> None:
        self.folder = usual_folder() if folder is None else Path(folder)
        self.patience = patience
        if not (self.folder / "config.toml").exists():
            raise Error(f"there is no peer in {self.folder}")

    def names(self) -> list[str]:
        return [listing["name"] for listing in self._get("/v1/docs")]

    def read(self, name: str) -> Document:
        reply = self._get(_path(name))
        return Document(reply["text"], reply["identity"], reply["fresh"] and reply["confirmed"])

    def append(self, name: str, text: str, own_line: bool = True) -> None:
        """Returns once `text` is on the peer's disk, at the end of the document, which it creates if need be.

        It takes effect once, however often the peer restarts meanwhile. Any error but `InDoubt` means that it has not.
        With `own_line`, a last line that someone has left open is ended first.
        """
        deadline = time.monotonic() + self.patience
        edit = {"id": f"python-{secrets.token_hex(12)}", "text": text, "own_line": own_line}
        # When a try first went unanswered. From then on the edit may be saved.
        doubted: float | None = None
        while True:
            try:
                with closing(Connection(self.folder, deadline)) as peer:
                    document = peer.ask("PUT", _path(name))
                    name = document["identity"]
                    edit.setdefault("run", document["run"])
                    if doubted is not None and abs(time.time() - doubted) > ID_MEMORY_SECONDS:
                        # Sent again now, it could count as a new edit.
                        peer.ask("GET", f"{_path(name)}/edits?id={edit['id']}")
                        return
                    try:
                        peer.ask("POST", f"{_path(name)}/append", edit)
                        return
                    except Error as error:
                        if doubted is None and may_pass(error):
                            doubted = time.time()
                        raise
            except Refused as error:
                if error.code == "run-ended" and (doubted is None or not error.maybe_saved_before):
                    del edit["run"]
                    doubted = None
                else:
                    _pause_or_give_up(error, deadline, None if doubted is None else text)
            except NoAnswer as error:
                _pause_or_give_up(error, deadline, None if doubted is None else text)

    def watch(self, name: str) -> Iterator[Document]:
        """Yields the document now, and whenever it changes, through restarts of the peer and renames."""
        deadline, last = time.monotonic() + self.patience, None
        while True:
            try:
                for document in self._follow(name, deadline):
                    if document != last:
                        yield (last := document)
                    name, deadline = document.identity, time.monotonic() + self.patience
            except Error as error:
                _pause_or_give_up(error, deadline)

    def files(self) -> list[File]:
        return [File.of(listed) for listed in self._get("/v1/files")["files"]]

    def upload(self, path: str, source: str | os.PathLike[str], replaces: str | None = None) -> File:
        """Returns once the file `source` is on the peer's disk. Over other bytes, `replaces` must be their hash."""
        url = _file_path(path) + ("" if replaces is None else f"?replaces={quote(replaces)}")

        with rereadable(source) as body:

            def send(peer: Connection) -> File:
                body.seek(0)
                return File.of(peer.ask("PUT", url, body))

            return self._patiently(send)

    def download(self, path: str, target: str | os.PathLike[str], fetch: bool = False) -> File:
        """Writes it to `target` once it has come. A metered site fetches it only with `fetch`."""

        def receive(peer: Connection) -> File:
            if fetch:
                peer.ask("POST", f"{_file_path(path)}/fetch")
            answer = peer.ask("GET", "/v1/files")
            listed = (File.of(it) for it in answer["files"])
            file = next((it for it in listed if it.path == unicodedata.normalize("NFC", path)), None)
            if file is None and not answer["complete"]:
                raise NoAnswer(f"the list of files has not all come yet, and {path} is not in it so far")
            if file is None:
                raise Refused({"code": "no-such-file", "status": 404, "detail": f"there is no file {path}"})
            if not file.here and file.state != "on-request":
                raise NoAnswer(f"{path} has not come yet")
            save(peer.pieces(f"{_file_path(path)}?hash={file.hash}"), file.hash, Path(target))
            return file

        return self._patiently(receive)

    def _follow(self, name: str, deadline: float) -> Iterator[Document]:
        with closing(Connection(self.folder, deadline)) as peer:
            url, headers = f"ws://{peer.address}/v1/live", {"Authorization": f"Bearer {peer.token}"}
            # A quiet document is no silence, so pings take the timeout's place.
            peer.socket.settimeout(None)
            try:
                with connect(
                    url,
                    sock=peer.socket,
                    additional_headers=headers,
                    max_size=None,
                    open_timeout=peer.timeout,
                    ping_interval=None,
                    close_timeout=PAUSE_SECONDS,
                ) as live:
                    live.send(json.dumps({"type": "watch", "doc": _sendable(name)}))
                    document, is_whole = Document("", "", False), False
                    for message in _messages(live, peer.timeout):
                        if message is not None:
                            # A state follows each whole text.
                            document, is_whole = _after(document, message), message["type"] != "text"
                        if is_whole and document.identity:
                            yield document
            except ConnectionClosedOK as error:
                raise NoAnswer("the peer has stopped") from error
            except (OSError, WebSocketException) as error:
                raise NoAnswer(f"the connection broke: {error}") from error

    def _get(self, path: str) -> Any:
        return self._patiently(lambda peer: peer.ask("GET", path))

    def _patiently(self, call: Callable[[Connection], T]) -> T:
        deadline = time.monotonic() + self.patience
        while True:
            try:
                with closing(Connection(self.folder, deadline)) as peer:
                    return call(peer)
            except Error as error:
                _pause_or_give_up(error, deadline)


def _messages(live: ClientConnection, timeout: float) -> Iterator[dict[str, Any] | None]:
    """None is a quiet peer's sign of life. It pings only while its caller waits, so a busy caller misses no answer."""
    while True:
        try:
            message = live.recv(PING_SECONDS)
        except TimeoutError:
            yield _sign_of_life(live, timeout)
        else:
            yield json.loads(message)


def _sign_of_life(live: ClientConnection, timeout: float) -> dict[str, Any] | None:
    """A message, or None for a pong. It reads on, since the pong may come behind more than the queue holds."""
    pong, deadline = live.ping(), time.monotonic() + timeout
    while not pong.is_set():
        if time.monotonic() > deadline:
            raise NoAnswer("the peer does not answer")
        with suppress(TimeoutError):
            message: dict[str, Any] = json.loads(live.recv(PAUSE_SECONDS))
            return message
    return None


def _path(name: str) -> str:
    return f"/v1/docs/{quote(_sendable(name), safe='')}"


def _file_path(path: str) -> str:
    return f"/v1/files/{quote(unicodedata.normalize('NFC', _sendable(path)), safe='')}"


def _sendable(name: str) -> str:
    """The peer judges names. These would not reach the part of it that does."""
    if len(name) > LONGEST_SENDABLE_NAME or any("\ud800" <= character <= "\udfff" for character in name):
        raise Refused({"code": "bad-name", "status": 400, "detail": "the name is far too long, or is not Unicode"})
    return name


def _pause_or_give_up(error: Error, deadline: float, doubtful_text: str | None = None) -> None:
    if may_pass(error) and time.monotonic() < deadline:
        time.sleep(PAUSE_SECONDS)
    elif doubtful_text is None:
        raise error
    else:
        raise InDoubt(doubtful_text, error) from error


def _patched(text: str, patches: list[tuple[int, int, str]]) -> str:
    """Copies the text once. Until then it is pieces of strings, in two stacks that meet where the last patch ended."""
    left: list[tuple[str, range]] = []
    right, cursor = [(text, range(len(text)))], 0
    for position, deleted, inserted in patches:
        while cursor > position:
            right.append(left.pop())
            cursor -= len(right[-1][1])
        while cursor < position + deleted:
            source, piece = right.pop()
            passed = min(len(piece), position + deleted - cursor)
            if cursor < position:
                left.append((source, piece[: position - cursor]))
            if passed < len(piece):
                right.append((source, piece[passed:]))
            cursor += passed
        left.append((inserted, range(len(inserted))))
        cursor = position + len(inserted)
    return "".join(source[piece.start : piece.stop] for source, piece in [*left, *reversed(right)])


def _after(document: Document, message: dict[str, Any]) -> Document:
    match message["type"]:
        case "text":
            return replace(document, text=message["text"], identity=message["identity"])
        case "change":
            return replace(document, text=_patched(document.text, message["patches"]))
        case "state":
            return replace(document, fresh=message["fresh"] and message["confirmed"])
        case "error":
            raise Refused(message)
    return document
