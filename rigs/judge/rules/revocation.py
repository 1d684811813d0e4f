"""An expelled key is shut out, also through peers that have not heard. Whoever drops its text keeps a report."""

from ..facts import Edit, Facts
from ..verdict import Verdict


def check(facts: Facts, verdict: Verdict) -> None:
    for answer in (it for it in facts.roster.agreed.values() if it["what"] != "remove"):
        operator, agreed, is_revocation = answer["peer"], answer["t"], answer["what"] == "revoke"
        expelled = set() if answer["body"].get("preview") else set(answer["body"]["names"])
        for edit in (it for it in facts.edits.values() if it.t > agreed):
            # The ledger goes before edits, so whoever has the operator's later edits has heard of the expulsion.
            if edit.peer == operator:
                is_secret = all(expelled.isdisjoint(facts.first_shown[it]) for it in edit.ins)
                promise, may_forget = "M9" if is_revocation else "M8", facts.record.lost_disk(operator, agreed)
                verdict.check(promise, is_secret, "still-gets-edits", expelled, "showed", edit, strictly=may_forget)
            elif edit.peer in expelled and is_revocation:
                verdict.check("M9", facts.last_text.isdisjoint(edit.ins), "written-after-revocation", edit)
    edits = [it for it in facts.edits.values() if it.peer in facts.roster.revoked and facts.has_rested]
    for edit in edits:
        kept_or_refused(facts, edit, verdict)
    refused = {character for it in edits if "refused" in it.outcomes for character in it.ins}
    undone = {character for it in edits if it.ids and facts.last_text.isdisjoint(it.ins) for character in it.ins}
    dropped = refused | {it for it in undone if not facts.is_deleted(it)}
    kept = {peer: set("".join(it["text"] for it in reports)) for peer, reports in facts.last_reports.items()}
    for view in (it for it in facts.views if dropped and it.peer not in facts.roster.out):
        for it in () if facts.record.lost_disk(view.peer, view.t) else dropped & view.added:
            is_kept, evidence = it in kept.get(view.peer, ()), (view, "had", facts.describe(it))
            verdict.check("M9", is_kept, "dropped-with-no-report", *evidence, strictly=it not in refused)


def kept_or_refused(facts: Facts, edit: Edit, verdict: Verdict) -> None:
    """What a revoked peer saved is either in the members' text, or was refused and has left no trace there."""
    if edit.ids and not edit.changed_nothing:
        is_in = all(it in facts.last_text or facts.is_deleted(it) for it in edit.ins)
        holds = is_in and facts.last_text.isdisjoint(edit.dels) or edit.last_report.get("outcome") == "refused"
        if edit.peer not in facts.roster.destroyed:
            verdict.check("M9", holds, "neither-kept-nor-refused", edit, strictly=edit.may_be_void)
    for it in facts.origin.keys() & set(edit.dels) if "refused" in edit.outcomes else ():
        origin = facts.origin[it]
        is_sure = origin.ids and not origin.lost_its_disk and not origin.may_be_void
        if is_sure and all("refused" in deleter.outcomes for deleter in facts.deleters[it]):
            verdict.check("R5", it in facts.last_text, "false-refused", edit, "has deleted", facts.describe(it))
