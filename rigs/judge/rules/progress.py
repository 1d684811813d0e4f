"""Nothing but cleanup waits for a silent member, all comes to rest in the end, and peers say truly how it stands."""

from ..facts import Facts
from ..record import NEVER
from ..verdict import Verdict
from .reports import saved_during

NOTICE = 6  # Minutes on its clock, in which a peer must notice that it is cut off. The manual's figures are seconds.


def without_a_member(facts: Facts, verdict: Verdict) -> None:
    """While one is still away, the others have the same texts, and every report that is owed has been made."""
    for rest in facts.record.of("rested-without"):
        away, since, end = rest["peer"], rest["t0"], rest["t"]
        views = [it for it in facts.views if since < it.t < end and it.peer not in {away, *facts.roster.revoked}]
        lasts = {it.doc: it for it in views}
        for view in views:
            verdict.check("S6", view.text == lasts[view.doc].text, "waits-for-a-member", view, lasts[view.doc])
        shown = {character for it in lasts.values() for character in it.text}
        owed = {edit for it in facts.record.of("owed") for edit in saved_during(facts, it)}
        for edit in (it for it in facts.edits.values() if it.peer != away and not it.lost_its_disk):
            if edit.reports and (edit in owed or "refused" in edit.outcomes):
                verdict.check("S6", edit.reports[0]["t"] < end, "waits-for-a-member", "the report of", edit)
            if edit.saved < since:
                is_delivered = all(it in shown or facts.may_be_gone(it, end) for it in edit.ins)
                verdict.check("S6", is_delivered, "waits-for-a-member", edit)


def probes(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    for probe in record.of("probe"):
        states = {it: record.last("status", it, probe["t"])["body"] for it in probe["peers"]}
        are_members = all(it["state"] == "member" for it in states.values())
        is_a_crew = len({record.sites[it] for it in states}) == 1 and any(map(facts.roster.was_removed, states))
        for characters in probe["wanted"].values():
            verdict.check("S6", len(characters) == len(states), "could-not-read", probe)
        for character in "".join(probe["wanted"].values()):
            edit = facts.origin[character]
            verdict.check("S6", edit.saved < probe["t"], "could-not-save", edit)
            for peer, status in states.items() if edit.ids else ():
                has_arrived = facts.first_shown[character].get(peer, NEVER) < probe["t"]
                evidence = edit, "had not reached", peer, "by", probe["t"], states[edit.peer]["state"], status["state"]
                is_member = status["state"] in ("member", "rejoining") and not is_a_crew or are_members
                for promise in ["S6"] + ["R8"] * is_a_crew + ["S2"] * is_member:
                    verdict.check(promise, has_arrived, "in-contact-not-delivered", *evidence)
                if not has_arrived:
                    waits = {what for it in status["waits"] + states[edit.peer]["waits"] for what in it["what"]}
                    verdict.check("W1", waits & {"delivery", "return"}, "no-reason-for-a-wait", *evidence)
    for due in record.of("cleanup-due"):
        statuses = record.between("status", due["peer"], due["t"], record.next("healed"))
        has_resumed = any(it["body"]["stable"] > due["checkpoint"] for it in statuses)
        verdict.check("C2", has_resumed, "cleanup-did-not-resume", due)


def silences(facts: Facts, verdict: Verdict) -> None:
    record, sites, notice = facts.record, facts.record.sites, NOTICE * facts.record.minute
    for silence in record.of("silence"):
        silent = set(silence["silent"])
        for peer in silence["watchers"] + silence["silent"]:
            statuses = [it["body"] for it in record.between("status", peer, silence["t0"], silence["t"])]
            waits = [wait for it in statuses for wait in it["waits"] if wait["reason"] and wait["advice"]]
            is_shown = any(peer in silent or silent <= set(it["whom"]) for it in waits)
            verdict.check("W1", is_shown, "silence-not-shown", peer, silence)
            if peer in silence["watchers"]:
                is_named = any(silent <= set(it["blockers"]) for it in statuses)
                verdict.check("W2", is_named, "blocker-not-named", peer, silence)
    for view in (it for it in facts.views if it.by == "read" and it.t0 > notice and len(set(sites.values())) > 1):
        if len({sites[it] for it in facts.network.heard_by(view.peer, view.t0 - notice, view.t)}) == 1:
            verdict.check("W3", not view.body["fresh"], "fresh-while-cut-off", view)
    for it in (it for it in record.of("status") if it["t0"] > notice):
        if len(heard := facts.network.heard_by(it["peer"], it["t0"] - notice, it["t"])) < len(sites):
            verdict.check("W3", it["body"]["in_contact"] <= len(heard), "contact-with-the-cut-off", heard, it)


def at_rest(facts: Facts, verdict: Verdict) -> None:
    record, roster, statuses = facts.record, facts.roster, facts.record.at_rest("status")
    for look in record.of("last-look"):
        verdict.check("X2", not look["traffic"]["plain"], "plain-text-on-a-link", "a document's name was on a link")
    for peer in record.sites.keys() - roster.destroyed if facts.has_rested else ():
        if not verdict.check("F1", peer in statuses, "no-answer", peer) or peer in roster.out:
            continue
        status = statuses[peer]
        troubles = {key: status[key] for key in ("stranded", "damaged", "catch_up") if status[key]}
        is_well = status["state"] == "member" and status["confirmed"] and not troubles
        keys = "name", "state", "confirmed", "held", "checkpoint", "stable", "markers", "reach", "waits"
        brief = {key: status[key] for key in keys} | troubles
        has_new_disk = any(it["how"] != "damaged" for it in record.of("disk", peer))
        applies = {"F1": True, "R1": roster.was_removed(peer), "F5": has_new_disk, "M10": peer not in record.founders}
        for promise in filter(applies.get, applies):
            verdict.check(promise, is_well, "never-came-to-rest", brief)
        is_clean = verdict.check("C2", not status["markers"], "markers-at-rest", brief)
        has_spread = verdict.check("S7", status["reach"] == "everyone", "not-everyone-at-rest", brief)
        is_calm = is_well and is_clean and has_spread
        tag = "a-wait-at-rest" if is_calm else "no-reason-for-a-wait"
        verdict.check("W1", is_calm != bool(status["waits"]), tag, brief)
