"""Who could have heard of what, and when, across the cuts in the network."""

from bisect import bisect_right

from .record import NEVER, Record


class Network:
    def __init__(self, record: Record) -> None:
        self.began = {it: 0 if it in record.founders else record.next("start", it) for it in record.sites}
        # Spans of time, each with the pairs that certainly could not talk. During a change, both states are open.
        self.starts: list[float] = [-1]
        self.blocked: list[set[tuple[str, str]]] = [set()]
        for event in record.of("net"):
            blocked = {(a, b) for a, b in event["blocked"]}
            self.starts += [float(event.get("t0") or event["t"]), event["t"]]
            self.blocked += [self.blocked[-1] & blocked, blocked]
        self.starts.append(NEVER)
        self.arrivals: dict[tuple[str, int], dict[str, float]] = {}

    def arrival(self, source: str, time: float, target: str) -> float:
        """The earliest moment at which `target` could know what `source` did at `time`."""
        key = source, bisect_right(self.starts, time) - 1
        if key not in self.arrivals:
            self.arrivals[key] = self.spread(*key)
        return max(time, self.arrivals[key].get(target, NEVER))

    def spread(self, source: str, first: int) -> dict[str, float]:
        found = {source: self.starts[first]}
        for span in range(first, len(self.blocked)):
            peers = [it for it, began in self.began.items() if began < self.starts[span + 1]]
            while new := [b for b in peers if b not in found and any((a, b) not in self.blocked[span] for a in found)]:
                found |= dict.fromkeys(new, self.starts[span])
        return found

    def heard_by(self, peer: str, since: float, until: float) -> set[str]:
        """Those of whom `peer` could have had news from that time, and itself."""
        return {it for it in self.began if self.arrival(it, since, peer) <= until}

    def crew(self, peer: str, time: float) -> tuple[set[str], float]:
        """Who was in reach, and the earliest moment at which anyone else could hear of it."""
        arrivals = {it: self.arrival(peer, time, it) for it in self.began}
        crew = {it for it, arrival in arrivals.items() if arrival <= time}
        return crew, min((arrivals[it] for it in arrivals.keys() - crew), default=time)
