"""What the rules have found. A breach has a promise's id, and a tag that says of which kind it is."""

from collections import Counter, defaultdict

from .record import Json

MOST_EVIDENCE = 4  # For each kind of breach. One cause often shows thousands of times.


class Verdict:
    def __init__(self, is_strict: bool) -> None:
        """A strict run is held to each promise as it is written, also where the documents admit an exception."""
        self.is_strict = is_strict
        self.checked: Counter[str] = Counter()
        self.notes: Counter[str] = Counter()
        self.counts: Counter[tuple[str, str]] = Counter()
        self.evidence: dict[tuple[str, str], list[str]] = defaultdict(list)

    def check(self, promise: str, holds: object, tag: str, *evidence: object, strictly: object = False) -> bool:
        """With `strictly`, a failure counts only in a strict run."""
        if self.is_strict or not strictly:
            self.checked[promise] += 1
            if not holds:
                self.counts[promise, tag] += 1
                if self.counts[promise, tag] <= MOST_EVIDENCE:
                    self.evidence[promise, tag].append(" ".join(map(str, evidence))[:2000])
        return bool(holds)

    def breach(self, promise: str, tag: str, *evidence: object, strictly: object = False) -> None:
        self.check(promise, False, tag, *evidence, strictly=strictly)

    def breaches(self) -> list[Json]:
        return [
            {"promise": promise, "tag": tag, "count": count, "evidence": self.evidence[promise, tag]}
            for (promise, tag), count in sorted(self.counts.items())
        ]
