"""Read, append to and watch the documents of the Driftline peer on this machine."""

from .errors import Error, InDoubt, NoAnswer, Refused
from .peer import Document, Peer

__all__ = ["Document", "Error", "InDoubt", "NoAnswer", "Peer", "Refused"]
