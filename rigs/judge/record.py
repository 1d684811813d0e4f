"""A record: all that clients sent and got back, and all that was done to the fleet, as lines of JSON in one order.

Each event has a `kind`, the second `t` at which it was written down, and mostly a `peer`. A request is written down
before it is sent, and a reply after it came, as `body`. What took a while began after `t0`. So whatever the record has
before a request's `t0` had really happened by then.
"""

import json
from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate
from pathlib import Path
from typing import Any

Json = dict[str, Any]
NEVER = float("inf")


def load(file: str | Path) -> list[Json]:
    with open(file, encoding="utf-8") as lines:
        return [json.loads(line) for line in lines]


def count_before(events: list[Json], time: float) -> int:
    return bisect_right(events, time, key=lambda it: it["t"])


def includes(choice: list[str] | None, name: str) -> bool:
    return choice is None or (name.partition("/")[0] if "/" in name else "/") in choice


class Record:
    def __init__(self, events: list[Json]) -> None:
        # What is answered while the peers are being stopped, after the last look, is left out.
        end = next((it["t"] for it in events if it["kind"] == "looked"), NEVER)
        self.events = [it for it in events if it["t"] < end or it["kind"] in ("stop", "set-up-failed")]
        self.index: dict[tuple[str, str | None], list[Json]] = defaultdict(list)
        for event in self.events:
            for peer in {None, event.get("peer")}:
                self.index[event["kind"], peer].append(event)
        self.run = self.of("run")[0]
        self.minute: float = 60 / self.run["scale"]  # On the peers' clocks.
        self.sites: dict[str, str] = {it["peer"]: it["site"] for it in self.of("peer")}
        self.founders: list[str] = [it["peer"] for it in self.of("peer") if it["t"] < self.next("edit")]
        self.rest = self.next("last-look")  # All faults are healed by then, and the fleet has had its time.
        statuses = [it["body"] for it in self.of("status")]
        self.highest = {key: [0, *accumulate((it[key] for it in statuses), max)] for key in ("checkpoint", "stable")}

    def of(self, kind: str, peer: str | None = None) -> list[Json]:
        return self.index[kind, peer]

    def between(self, kind: str, peer: str | None, since: float, until: float = NEVER) -> list[Json]:
        events = self.of(kind, peer)
        return events[count_before(events, since) : count_before(events, until)]

    def last(self, kind: str, peer: str, before: float = NEVER) -> Json:
        """Empty if there is none."""
        count = count_before(self.of(kind, peer), before)
        return self.of(kind, peer)[count - 1] if count else {}

    def next(self, kind: str, peer: str | None = None, after: float = -1) -> float:
        return next((it["t"] for it in self.of(kind, peer) if it["t"] > after), NEVER)

    def at_rest(self, kind: str) -> dict[str, Any]:
        """Each peer's last such answer, in the last look."""
        return {it["peer"]: it["body"] for it in self.between(kind, None, self.rest)}

    def newest(self, key: str, before: float) -> int:
        """The highest `checkpoint` or `stable` in anyone's status."""
        return int(self.highest[key][count_before(self.of("status"), before)])

    def lost_disk(self, peer: str, since: float = -1, until: float = NEVER) -> bool:
        return self.next("disk", peer, since) < until

    def was_wrecked(self, peer: str | None = None) -> bool:
        """Whether damage was made to get past the parity and the copies. That counts as a lost disk."""
        return any(it["how"] == "damaged" for it in self.of("disk", peer))

    def heavy_harms(self, peer: str | None = None) -> list[Json]:
        """Several harms at once, which may cost what they `hit`. A single one must cost nothing."""
        return [it for it in self.of("harm", peer) if it.get("several")]

    def chose(self, peer: str, name: str, since: float, until: float = NEVER) -> list[bool]:
        """For each choice of folders that may have been in force in that time, whether it has this name's."""
        choices = [{"t0": -1, "chosen": self.of("peer", peer)[0].get("folders")}, *self.of("choice", peer)]
        ends = [it["t"] for it in choices[1:]] + [NEVER]
        in_force = [it["chosen"] for it, end in zip(choices, ends, strict=True) if it["t0"] < until and since < end]
        return [includes(it, name) for it in in_force]

    def drops(self, peer: str, doc: str, since: float, until: float) -> bool:
        """Whether a choice that was made in that time leaves out a folder that this document may have been in."""
        choices = [it["chosen"] for it in self.between("choice", peer, since) if it["t0"] < until]
        return not all(includes(it, name) for it in choices for name in self.names(doc, until))

    def names(self, doc: str, before: float = NEVER) -> set[str]:
        """All that a document may have been called. Clients know it by its first name, or by its identity."""
        moves = self.between("move", None, -1, before)
        return {doc.partition("\x1f")[0], *(it["to"] for it in moves if it["doc"] == doc)}

    def last_name(self, doc: str) -> str:
        return next((it["name"] for look in self.of("list") for it in look["body"] if it["identity"] == doc), doc)

    def lists_at_rest(self, peer: str, doc: str) -> bool:
        return any(self.chose(peer, self.last_name(doc), self.rest))
