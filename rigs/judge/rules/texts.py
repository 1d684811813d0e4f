"""Texts that must be equal are, and each has its true authors."""

from ..facts import Facts, View
from ..record import Json
from ..verdict import Verdict


def check(facts: Facts, verdict: Verdict) -> None:
    versions: dict[tuple[str, str, str], View] = {}
    for view in facts.views:
        first = versions.setdefault((view.peer, view.doc, view.body["version"]), view)
        verdict.check("A4", first is view or first.digest == view.digest, "one-version-two-texts", view, first)
    lasts = {it.doc: it for it in facts.last_views}
    for view in facts.last_views:
        verdict.check("T1", view.digest == lasts[view.doc].digest, "last-texts-differ", view, lasts[view.doc])
    for it in facts.record.of("authors"):
        same = versions.get((it["peer"], it["doc"], it["body"]["version"]))
        if (text := it.get("text", same and same.raw)) is not None:
            told = [who for who, length in it["body"]["runs"] for _ in range(length)]
            typed = facts.origin.keys() & set(facts.tracers(text))
            is_true = len(told) == len(text) and all(told[text.find(it)] == facts.origin[it].peer for it in typed)
            verdict.check("A6", is_true, "authors", it["doc"], "on", it["peer"], "at", it["t"])


def same_holdings(facts: Facts, verdict: Verdict) -> None:
    firsts: dict[tuple[str, str, str], Json] = {}
    for it in facts.record.of("holdings"):
        for doc in it["texts"] if it["whole"] else ():  # Otherwise it may have edits that `holdings` does not list.
            first = firsts.setdefault((it["ids"], it["ledger"], doc), it)
            is_same = first["texts"][doc] == it["texts"][doc]
            if first["peer"] != it["peer"] or not is_same:
                evidence = doc, "on", it["peer"], "at", it["t"], "and on", first["peer"], "at", first["t"]
                verdict.check("T1", is_same, "same-holdings-two-texts", *evidence)
