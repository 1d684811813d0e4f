"""The last texts have every saved edit. Where they do not, this says which promises that breaks."""

from ..facts import Edit, Facts
from ..verdict import Verdict
from .reports import lacked_at_removal


def check(facts: Facts, verdict: Verdict) -> None:
    record, roster = facts.record, facts.roster
    texts = {doc: {peer: set(it.text) for peer, it in views.items()} for doc, views in facts.finals.items()}
    has_left = {it["id"] for it in record.of("reach") if it["body"]["reach"] != "this-peer"}
    for edit in facts.edits.values():
        finals = texts.get(edit.doc)
        if not edit.ids or not finals or edit.peer in roster.revoked:
            continue
        losses, is_retired = record.between("disk", edit.peer, edit.t), edit.peer in roster.out
        was_away = lacked_at_removal(facts, edit)
        applies = {
            "S3": True,
            "R2": was_away,
            "M8": is_retired,
            "S7": edit.id in has_left and losses,
            "F5": any(it["how"] in ("old", "empty") for it in record.between("disk", edit.peer, -1, edit.t)),
            "F6": record.of("harm") and not record.of("disk"),
            "F7": record.was_wrecked(),
            "H2": not all(record.chose(edit.peer, edit.doc, edit.t)),
        }
        wanted = [it for it in edit.ins if not facts.is_deleted(it)]
        lacking = [peer for peer, it in finals.items() if not (it.issuperset(wanted) and it.isdisjoint(edit.dels))]
        holder = lacking and find_holder(facts, edit)
        evidence = edit, "is not in the last text of", lacking, "and was also held by", holder
        is_lost = len(lacking) == len(finals)
        if not verdict.check("S2", is_lost or not lacking, "never-arrived", *evidence):
            verdict.check("F7", not any(map(record.was_wrecked, lacking)), "not-fetched-again", *evidence)
            verdict.check("H2", not applies["H2"], "lost", *evidence)
        if is_lost and edit.last_report.get("outcome") == "refused" and (was_away or is_retired and not holder):
            verdict.notes["edits refused back to a removed or retired author"] += 1
        elif is_lost and losses and not holder and not (edit.id in has_left and len(record.of("disk")) == 1):
            verdict.notes["edits lost with the only disk that had them"] += 1
            if losses[0]["how"] == "damaged":
                verdict.check("F7", record.last("losses", edit.peer).get("body"), "loss-not-reported", *evidence)
        else:
            for promise in filter(applies.get, applies):
                verdict.check(promise, not is_lost, "lost", *evidence)


def find_holder(facts: Facts, edit: Edit) -> str | None:
    """A peer other than the author that showed it, and has kept its disk and its key since."""
    sightings = [facts.first_shown[it] for it in edit.ins]
    sightings += [facts.first_gone.get(it, {}) for it in edit.dels if len(facts.deleters[it]) == 1]
    sound = (peer for it in sightings for peer, time in it.items() if not facts.record.lost_disk(peer, time))
    return next((it for it in sound if it != edit.peer and it not in facts.roster.expelled), None)
