"""Attachments: pictures, PDFs and other files, each of which is replaced whole."""

import os
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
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


def save(pieces: Iterable[bytes], expected_hash: str, target: Path) -> None:
    """`target` gets all of the right bytes, or is left as it was."""
    draft, hasher = target.with_name(f".driftline-{secrets.token_hex(8)}"), blake3()
    try:
        with draft.open("xb") as written:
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
