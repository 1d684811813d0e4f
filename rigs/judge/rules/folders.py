"""A peer serves what it has chosen, and nothing else. A drop excuses nothing: the other rules judge what it serves."""

from ..facts import Facts
from ..verdict import Verdict


def check(facts: Facts, verdict: Verdict) -> None:
    record, members = facts.record, facts.roster.members
    camps = {it["peer"] for it in record.of("peer") + record.of("choice") if it.get("folders") or it.get("chosen")}
    for view in (it for it in facts.views if it.peer in camps and it.by == "read"):
        is_chosen = any(any(record.chose(view.peer, it, view.t0, view.t)) for it in record.names(view.doc, view.t))
        verdict.check("H1", is_chosen, "served-but-not-chosen", view)
    for it in (it for it in record.of("error") if it["peer"] in camps and it["status"] == 404):
        if it["body"]["code"] == "no-such-document":
            verdict.check("H1", record.between("spread", None, it["t0"]), "document-denied", it)
    lists = {peer: it for peer, it in record.at_rest("list").items() if peer in members}
    everything = {doc["name"] for it in lists.values() for doc in it}
    for peer in camps & lists.keys():
        due = sorted(it for it in everything if record.lists_at_rest(peer, it))
        is_right = sorted(it["name"] for it in lists[peer]) == due
        verdict.check("H3" if record.of("move") else "H1", is_right, "list", peer, "should list", due)
    for doc in {it.doc for it in facts.edits.values() if it.ids and facts.has_rested}:
        holders = {it for it in members if record.lists_at_rest(it, doc) or any(record.chose(it, doc, record.rest))}
        serving = set(facts.finals[doc])
        # One that was moved out of a chosen folder is still served by its identity.
        keepers = {it for it in serving if any(any(record.chose(it, name, record.rest)) for name in record.names(doc))}
        due_from = (holders | keepers.intersection(members)) & record.at_rest("status").keys()
        verdict.check("T7", serving == due_from, "document-not-served", doc, serving)
    for it in record.of("authors"):
        listed = record.at_rest("list").get(it["peer"], ())
        sizes = [doc["live_bytes"] for doc in listed if doc["name"] == record.last_name(it["doc"])]
        is_right = sizes == [len(it["text"].encode())] * record.lists_at_rest(it["peer"], it["doc"])
        verdict.check("A8", is_right, "list", it["doc"], "on", it["peer"], sizes)
