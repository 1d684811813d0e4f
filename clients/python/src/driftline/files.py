"""Attachments: pictures, PDFs and other files, each of which is replaced whole."""

import os
import secrets
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from io import BufferedReader
from pathlib import Path
from typing import Any

from blake3 import blake3

from .errors import NoAnswer


@dataclass(frozen=True)
class File:
    path: str
    size: int
    hash: str
    here: bool
    """Whether this peer has all of its bytes."""
    state: str
    """One of "here", "fetching", "on-request", "waiting" and "no-room"."""

    @staticmethod
    def of(listed: dict[str, Any]) -> "File":
        return File(listed["path"], listed["size"], listed["hash"], listed["here"], listed["state"])


@contextmanager
def rereadable(source: str | os.PathLike[str]) -> Iterator[BufferedReader]:
    """A pipe gives its bytes only once, so they are first copied to a temporary file."""
    with open(source, "rb") as opened:
        if opened.seekable():
            yield opened
            return
        with tempfile.TemporaryFile() as copy:
            shutil.copyfileobj(opened, copy)
            copy.flush()
            with open(copy.fileno(), "rb", closefd=False) as reader:
                yield reader


def save(pieces: Iterable[bytes], expected_hash: str, target: Path) -> None:
    """`target` gets all of the right bytes, or is left as it was."""
    draft, hasher = target.with_name(f".driftline-{secrets.token_hex(8)}"), blake3()
    try:
        with draft.open("xb") as written:
            if target.exists():
                shutil.copymode(target, draft)
            for piece in pieces:
                hasher.update(piece)
                written.write(piece)
            written.flush()
            os.fsync(written.fileno())
        if hasher.hexdigest() != expected_hash:
            raise NoAnswer("the peer did not send all of the file")
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)
