"""Each edit gets a true answer, and a retry gets the same."""

from itertools import pairwise

from ..facts import Facts
from ..verdict import Verdict


def answers(facts: Facts, verdict: Verdict) -> None:
    readers = {it["peer"] for it in facts.record.of("peer") if it.get("reader")}
    for edit in facts.edits.values():
        for answer in edit.answers:
            time, body = answer["t"], answer["body"]
            if time > edit.saved:
                verdict.check("A1", body.get("ids") == edit.ids, "retry", edit, "has", edit.ids, "and got", answer)
            elif answer["status"] == 200:
                verdict.check("A2", edit.is_valid, "invalid-saved", edit, "has a patch out of range")
                if edit.peer in readers:
                    verdict.breach("M11", "reader-saved", edit)
            else:
                is_due = {
                    "base-too-old": True,
                    "out-of-range": not edit.is_valid,
                    "revoked": edit.peer in facts.roster.expelled,
                    "read-only": edit.peer in readers,
                    "not-held": not all(facts.record.chose(edit.peer, edit.doc, edit.t, time)),
                }
                verdict.check("A3", is_due.get(body["code"]), f"valid-edit-{body['code']}", edit, "got", answer)
        if edit.is_rejected:
            shown = [facts.first_shown[it] for it in edit.ins]
            verdict.check("A2", not any(shown), "rejected-edit-shown", edit, shown)


def ids_and_targets(facts: Facts, verdict: Verdict) -> None:
    saved = [(*it.ids.split(":"), it.id) for it in facts.edits.values() if it.ids and not it.changed_nothing]
    for a, b in pairwise(sorted((stream, int(first), int(count), id) for stream, first, count, id in saved)):
        verdict.check("A6", a[0] != b[0] or a[1] + a[2] <= b[1], "ids-used-twice", a, b)
    for view in facts.views:
        if view.removed and (edit := facts.edits.get(view.body.get("id", ""))) and edit.peer == view.peer:
            unseen = view.removed.difference(edit.dels)
            verdict.check("T6", not unseen, "deleted-unseen", edit, "took", facts.describe(unseen))
    tries: dict[str, list[int]] = {}
    heard: set[tuple[int, str]] = set()  # Each socket, with the documents that it follows and the edits that it showed.
    for event in facts.record.events:
        if event["kind"] == "sent":
            tries.setdefault(event["id"], []).append(event["socket"])
        elif event["kind"] == "socket" and event["body"]["type"] in ("text", "change"):
            heard.update((event["socket"], event["body"].get(key)) for key in ("doc", "id"))
        elif event["kind"] == "socket" and event["body"]["type"] == "saved":
            socket, edit = event["socket"], facts.edits[event["body"]["id"]]
            if tries[edit.id] == [socket] and not edit.changed_nothing and (socket, edit.doc) in heard:
                verdict.check("A5", (socket, edit.id) in heard, "saved-before-change", edit)


def claims(facts: Facts, verdict: Verdict) -> None:
    """What needs no other event: the record has what the manual says, and what happened."""
    for it in facts.record.of("claim"):
        evidence = [it["got"]] + ["in place of", repr(it["expected"])] * (it["expected"] is not None)
        verdict.check(it["promise"], it["got"] == it["expected"], it["what"], *evidence)
