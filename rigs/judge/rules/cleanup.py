"""No marker goes early, and memory follows the text."""

from collections import Counter, defaultdict

from ..facts import Facts
from ..verdict import Verdict

MULTIPLE, ALLOWANCE = 4, 256 * 1024  # The "fixed multiple", as scenarios/README.md and rigs/promises/README.md fix it.


def markers(facts: Facts, verdict: Verdict) -> None:
    """While a member cannot have heard of a delete, whoever has shown that keeps a marker for each character."""
    record = facts.record
    unheard: dict[tuple[str, str], list[tuple[str, str, float, float]]] = defaultdict(list)
    for character, times in facts.first_gone.items():
        origin, deleters = facts.origin[character], facts.deleters[character]
        for member in () if origin.outcomes or origin.may_be_void else record.sites:
            heard = min(facts.network.arrival(it.peer, it.t, member) for it in deleters)
            for peer, since in (it for it in times.items() if it[1] < heard):
                stays = facts.roster.member_until(member, peer, deleters[0].t)
                until = min(heard, stays, record.next("disk", peer, deleters[0].t))
                unheard[peer, origin.doc].append((member, character, since, until))
    for key, spans in unheard.items():
        for view in (it for it in facts.shown[key] if it.by == "read"):
            due = Counter(
                member
                for member, character, since, until in spans
                if (since < view.t0 or since == view.t) and view.t < until and character not in view.text
            )
            for member, count in due.most_common(1):
                evidence = view, "has", view.body["markers"], "markers, and", member, "lacks", count, "deletes"
                is_kept = view.body["markers"] >= count
                verdict.check("C1", is_kept, "marker-went-early", *evidence, strictly=not view.body["fresh"])


def memory(facts: Facts, verdict: Verdict) -> None:
    record, statuses = facts.record, facts.record.at_rest("status")
    for before in record.of("heap"):
        for after in record.of("memory", before["peer"]):
            growth = after["body"]["heap_bytes"] - before["body"]["heap_bytes"]
            verdict.notes["growth of a peer's heap over all the starts, KiB"] = growth >> 10
    sizes = [(look, doc) for look in record.of("memory") for doc in look["body"]["documents"]]
    for look, doc in sizes:
        peer, heap, live = look["peer"], doc["heap_bytes"], doc["live_bytes"]
        churns = [it for it in record.of("in-contact") if it["doc"] == doc["name"]]
        if any(it["t0"] + 2 * record.minute < look["t"] < it["t"] for it in churns):
            status = record.last("status", peer, look["t"])["body"]
            if status["in_contact"] == status["member_count"]:
                verdict.notes |= Counter({"most heap of a document under churn, KiB": heap >> 10})
                verdict.check("C3", heap <= MULTIPLE * live + ALLOWANCE, "under-churn", peer, "at", look["t"], doc)
        if look.get("rest") and peer in facts.roster.members and peer in statuses and not statuses[peer]["markers"]:
            verdict.check("C3", heap <= MULTIPLE * live + ALLOWANCE, "at-rest", peer, doc)
            if churns:  # It has been rewritten many times.
                verdict.check("C4", heap < 3 * live, "three-times", peer, doc)
