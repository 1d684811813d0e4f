"""Read, append to and watch the documents, and carry the attachments, of the Driftline peer on this machine."""

from .errors import Error, InDoubt, NoAnswer, Refused
from .files import File
from .peer import Document, Peer

__all__ = ["Document", "Error", "File", "InDoubt", "NoAnswer", "Peer", "Refused"]
