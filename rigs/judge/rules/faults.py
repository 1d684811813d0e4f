"""A fault costs only time: no peer ends by itself, refuses a read, or reports a loss without damage."""

import urllib.parse

from ..facts import Facts
from ..verdict import Verdict


def losses(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    was_emptied = any(it["method"] == "DELETE" and it["where"].startswith("/v1/trash") for it in record.of("call"))
    for peer in (it for it in record.sites if not record.heavy_harms(it) and not record.was_wrecked()):
        # An emptying does not wait for a removed peer, which keeps the text as a loss.
        listed = [loss for it in record.of("losses", peer) for loss in it["body"]]
        may_have = was_emptied and facts.roster.was_removed(peer)
        emptied = {it["number"] for it in listed if it["kind"] == "emptied" and may_have}
        has_lost = any(it["body"]["losses"] > len(emptied) for it in record.of("status", peer))
        evidence = peer, "had at most one harm at a time", record.last("losses", peer)
        verdict.check("F6" if record.of("harm") else "F8", not has_lost, "loss-reported", *evidence)
    for it in record.of("losses"):
        verdict.check("F15", all(loss["kind"] != "differed" for loss in it["body"]), "differed", it)


def errors(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    for it in record.of("stop"):
        is_clean = it["signal"] and it["code"] == (-9 if it["signal"] == 9 else 0)
        verdict.check("F10", is_clean, "unclean-stop" if it["signal"] else "ended-by-itself", it)
    verdict.checked["W4"] += len(record.of("status"))
    for it in record.of("error"):
        peer, status, problem = it["peer"], it["status"], it["body"] if isinstance(it["body"], dict) else {}
        if (status, code := problem.get("code")) == (409, "not-held"):
            doc = urllib.parse.unquote(it["where"].split("/")[3])
            verdict.check("H1", not all(record.chose(peer, doc, it["t0"], it["t"])), "chosen-but-not-held", it)
            continue
        verdict.check("A9", problem.get("status") == status and status in (404, 503), "odd-error", it)
        is_sound = not record.lost_disk(peer) and not record.of("harm")
        if it["where"] == "/v1/status" and code != "stopping":
            verdict.breach("W4", "no-status", it)
        elif status == 503 and code not in ("stopping", "joining") and is_sound:
            verdict.breach("F9" if record.of("bad-disk") else "S6", f"read-refused-{code}", it)
    for span in record.of("bad-disk"):
        peer, since, until = span["peer"], span["t0"], span["t"]
        saved = [it for it in facts.edits.values() if it.peer == peer and since < it.t and it.saved < until]
        verdict.check("F9", all(it.changed_nothing for it in saved), "saved-on-a-failing-disk", saved)
        has_said = any(it["body"]["problem"] for it in record.between("status", peer, since, until))
        verdict.check("F9", has_said, "says-nothing", span)
    tags = {tag for _, tag in verdict.counts}
    if record.of("clock"):
        is_right = tags.isdisjoint(["nobody-asked", "removed-early", "retry", "doubled"])
        verdict.check("F11", is_right, "with-wrong-clocks", "see the others")
    if any(it["how"] in ("old", "empty") for it in record.of("disk")):
        verdict.check("F4", "two-histories" not in tags, "fork", "see M5")
