"""Who was a member when, by the peers' histories and by what operators asked for."""

from typing import NamedTuple

from .record import NEVER, Json, Record

EXITS = {"removed": "remove", "retired": "retire", "revoked": "revoke"}  # Each event, and the request for it.
ENTRIES = {"founded", "joined", "returned"}


class Exit(NamedTuple):
    peer: str
    event: str
    epoch: int
    asked: float
    agreed: float


class Roster:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.epochs: dict[int, Json] = {}  # Each as it was first read.
        self.seen: dict[int, float] = {}
        for look in record.of("fleet"):
            for entry in look["body"]["history"]:
                self.epochs.setdefault(entry["epoch"], entry)
                self.seen.setdefault(entry["epoch"], look["t"])
        # By its reason, which each request has to itself: its first try, and the first answer that it is agreed.
        asks, answers = (
            [it for it in reversed(record.of(kind)) if it["what"] in EXITS.values()] for kind in ("ask", "answer")
        )
        self.asks = {it["body"].get("reason"): it for it in asks}
        self.agreed = {it["body"].get("reason"): it for it in answers if it["status"] == 200}
        # When it was first asked that they be out for good.
        self.expelled = {who: it["t"] for it in asks if it["what"] != "remove" for who in it["body"]["names"]}
        self.exits = [self.exit(who, it) for it in self.epochs.values() if it["event"] in EXITS for who in it["names"]]
        self.removals = [it for it in self.exits if it.event == "removed"]
        self.out = {it.peer: it.event for it in self.exits if it.event != "removed"}
        self.revoked = {it.peer: self.expelled.get(it.peer, NEVER) for it in self.exits if it.event == "revoked"}
        self.destroyed = {it["peer"] for it in record.of("disk") if it["how"] == "gone"}
        self.members = [it for it in record.sites if it not in self.out and it not in self.destroyed]  # In the end.
        self.has_write_off = any(it["event"] == "lost" for it in self.epochs.values())
        self.councils: dict[float, set[str]] = {}

    def exit(self, peer: str, entry: Json) -> Exit:
        ask = self.asks.get(entry["reason"]) or self.policy(peer)
        agreed = min(self.seen[entry["epoch"]], self.agreed.get(entry["reason"], {}).get("t", NEVER))
        return Exit(peer, entry["event"], entry["epoch"], ask.get("t", 0), agreed)

    def policy(self, peer: str) -> Json:
        """The first request for a policy that may remove it. A rig may say whom it has left to that, as `silent`."""
        policies = (it for it in self.record.of("ask") if it["what"] == "policy")
        return next((it for it in policies if peer in it.get("silent", [peer])), {})

    def was_removed(self, peer: str, before: float = NEVER) -> bool:
        return any(it.peer == peer and it.asked < before for it in self.removals)

    def is_expelled(self, peer: str, time: float) -> bool:
        return bool(self.expelled.get(peer, NEVER) < time)

    def is_revoked(self, peer: str, time: float) -> bool:
        return bool(self.revoked.get(peer, NEVER) < time)

    def member_until(self, peer: str, viewer: str, time: float) -> float:
        """Until when `viewer` must take it for a member, if it did at that time. A removal counts from its request."""
        epoch = self.record.last("status", viewer, time).get("body", {}).get("epoch", 0)
        read = [it["event"] for number, it in sorted(self.epochs.items()) if number <= epoch and peer in it["names"]]
        standings = [peer in self.record.founders] + [it in ENTRIES for it in read if it in ENTRIES or it in EXITS]
        later = (it.asked for it in self.exits if it.peer == peer and it.epoch > epoch)
        return min(later, default=NEVER) if standings[-1] else 0

    def voters(self, time: float) -> set[str]:
        if time not in self.councils:
            looks = [it["body"] for it in reversed(self.record.between("fleet", None, -1, time))]
            self.councils[time] = set(max(looks, key=lambda it: it["epoch"])["council"]["voters"] if looks else ())
        return self.councils[time]
