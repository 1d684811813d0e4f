#!/usr/bin/env python3
"""Prints where the time of a real run went, from the file of `driftline-lab --details`.

    rigs/time_spent.py details.json 0=calm 390=surge 420=return 480=after

Each argument begins a phase at that second. A pair belongs to the phase in which its receiver came within reach.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple


class Pair(NamedTuple):
    author: int
    receiver: int
    saved: float
    counts_from: float
    delay: float


class Phase(NamedTuple):
    name: str
    begins: float
    ends: float

    def __contains__(self, second: object) -> bool:
        return isinstance(second, float) and self.begins <= second < self.ends

    def __str__(self) -> str:
        return f"{self.name}, {self.begins:.0f} to {self.ends:.0f} s"


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


def percentiles(values: Iterable[float], *shares: float) -> list[str]:
    values = list(values)
    return [f"{percentile(values, share):.2f}" for share in shares]


def print_table(title: str, head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"{title}\n\n| {' | '.join(head)} |\n|---|{'--:|' * (len(head) - 1)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")
    print()


class Run:
    def __init__(self, details: dict[str, Any]) -> None:
        self.peers: list[dict[str, Any]] = details["peers"]
        self.sites: list[dict[str, Any]] = details["sites"]
        self.usage: list[dict[str, Any]] = details["usage"]
        self.slice_seconds: float = details["slice_seconds"]
        self.clock_scale: float = details["clock_scale"]
        self.load_ends: float = details["load_ends"]
        self.pairs = [Pair(*pair) for pair in details["open_pairs"]]

    def site_of(self, peer: int) -> dict[str, Any]:
        return self.sites[int(self.peers[peer]["site"])]

    def floor(self, pair: Pair) -> float:
        """Half a round trip of each end's own link, which no route avoids."""
        ends = [self.site_of(pair.author), self.site_of(pair.receiver)]
        return 0.0 if ends[0] is ends[1] else float(sum(site["rtt"] for site in ends)) / 2

    def slices(self, phase: Phase) -> range:
        """Those that overlap it. The first of a run is 1."""
        return range(int(phase.begins / self.slice_seconds) + 1, math.ceil(phase.ends / self.slice_seconds) + 1)

    def delays(self, phase: Phase) -> list[object]:
        pairs = [pair for pair in self.pairs if pair.counts_from in phase]
        saves = [took for peer in self.peers for asked, took in peer["saves"] if asked in phase]
        slowest: dict[int, float] = defaultdict(float)
        for pair in pairs:
            slowest[pair.receiver] = max(slowest[pair.receiver], pair.delay)
        return [
            phase,
            len(pairs),
            *percentiles(map(self.floor, pairs), 0.5),
            *percentiles((pair.delay for pair in pairs), 0.5, 0.99),
            *percentiles(slowest.values(), 0.5, 0.9, 1),
            *percentiles(saves, 0.5, 0.99),
        ]

    def shares(self, phase: Phase, group: str) -> list[object]:
        """Of the busiest peer of each site in the group: the median site's, and the highest."""
        slices = self.slices(phase)
        seconds = len(slices) * self.slice_seconds
        sent: Counter[int] = Counter()
        for usage in self.usage:
            sent.update(dict(usage["sent_bytes"]) if usage["slice"] in slices else {})
        busiest: dict[int, list[float]] = {}
        for number, peer in enumerate(self.peers):
            if self.site_of(number)["group"] != group:
                continue
            turns: Counter[str] = Counter()
            for reading in filter(None, (peer["readings"].get(str(it)) for it in slices)):
                turns.update(reading["turns"])
            running, queued = (turns[it] * self.clock_scale / seconds for it in ("running_seconds", "queued_seconds"))
            sending = sent[peer["site"]] * 8 / 1000 / self.site_of(number)["up_kbit"] / seconds
            shares = [running, queued, turns["looks_on_disk"] / max(turns["looks"], 1), sending]
            busiest[peer["site"]] = max(busiest.get(peer["site"], []), [*shares, max(1 - running - queued, 0)])
        columns = zip(*busiest.values(), strict=True)
        return [f"{phase.name}: {group}", *(f"{percentile(it, 0.5):.1%}, {max(it):.1%}" for it in columns)]

    def hosts(self, phase: Phase) -> list[object]:
        usage = [it for it in self.usage if it["slice"] in self.slices(phase)]
        busy, stolen = ([it[kind] for it in usage] for kind in ("busy", "stolen"))
        return [phase.name, *(f"{percentile(it, share):.0%}" for it in (busy, stolen) for share in (0.5, 1))]

    def slowest(self, phases: Sequence[Phase]) -> list[list[object]]:
        bound = percentile((pair.delay for pair in self.pairs), 0.99)
        kinds: dict[str, list[Pair]] = defaultdict(list)
        for pair in (pair for pair in self.pairs if pair.delay >= bound):
            phase = next((phase.name for phase in phases if pair.counts_from in phase), "later")
            kinds[f"{phase}: {'saved out of reach' if pair.saved < pair.counts_from else 'in reach'}"].append(pair)
        return [self.blame(kind, pairs) for kind, pairs in sorted(kinds.items(), key=lambda it: -len(it[1]))]

    def blame(self, kind: str, pairs: list[Pair]) -> list[object]:
        def commonest(values: Iterable[object]) -> str:
            value, count = Counter(values).most_common(1)[0]
            return f"{value}, {count / len(pairs):.0%}"

        return [
            kind,
            len(pairs),
            *percentiles((pair.delay for pair in pairs), 0.5, 1),
            commonest(self.peers[pair.author]["name"] for pair in pairs),
            commonest(self.site_of(pair.receiver)["host"] for pair in pairs),
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("details", type=Path)
    parser.add_argument("phases", nargs="*", metavar="SECOND=NAME", default=["0=load"])
    arguments = parser.parse_args()
    run = Run(json.loads(arguments.details.read_bytes()))
    marks = sorted((float(second), name) for second, _, name in (it.partition("=") for it in arguments.phases))
    ends = [second for second, _ in marks[1:]] + [run.load_ends]
    phases = [Phase(name, second, end) for (second, name), end in zip(marks, ends, strict=True)]
    groups = dict.fromkeys(site["group"] for site in run.sites)
    print_table(
        "Seconds. A peer is done with a phase's edit when it shows it, and its figure is that of its slowest.",
        ["Phase", "Pairs", "Path", "Median", "p99", "Half the peers", "90%", "The last", "Save", "Its p99"],
        map(run.delays, phases),
    )
    print_table(
        "Shares of the time of each site's busiest peer: the median site, and the highest. Disk and link overlap.",
        ["Phase", "Computing", "Waiting for a core", "On disk", "Uplink in use", "Waiting for input"],
        (run.shares(phase, group) for phase in phases for group in groups),
    )
    print_table(
        "The hosts' cores, over all slices.",
        ["Phase", "Busy, median", "Most", "Taken by other guests, median", "Most"],
        map(run.hosts, phases),
    )
    print_table(
        "The slowest hundredth.",
        ["Kind", "Pairs", "Median", "Slowest", "Commonest author", "Commonest receiving host"],
        run.slowest(phases),
    )


if __name__ == "__main__":
    main()
