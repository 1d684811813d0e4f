"""The judge from outside: holds a record of what clients sent and got back against `rigs/stories/PROMISES.md`.

Both `rigs/promises` and `rigs/stories` write such records. The judge reads nothing else, and has no CRDT: no character
is typed twice in a run, so a text says which edits it has. See `rigs/promises/README.md`.
"""

from collections import Counter

from .facts import Facts
from .record import Json, Record
from .rules import RULES, STRICT_RULES
from .verdict import Verdict


def judge(events: list[Json]) -> Json:
    record = Record(events)
    verdict = Verdict(record.run["strict"])
    facts = Facts(record, verdict)
    for rule in RULES + STRICT_RULES * verdict.is_strict:
        rule(facts, verdict)
    return {
        "story": record.run.get("story"),
        "seed": record.run.get("seed"),
        "seconds": round(events[-1]["t"]),
        "saved": sum(bool(it.ids) for it in facts.edits.values()),
        "reports": sum(bool(it.last_report) for it in facts.edits.values()),
        "faults": Counter(it["name"] for it in record.of("fault")),
        "set_up": [it["what"] for it in record.of("set-up-failed")],
        "checked": verdict.checked,
        "notes": +verdict.notes,
        "breaches": verdict.breaches(),
    }
