"""A search at rest finds exactly what the last texts say. Under load, `continuity` holds it to what reads show."""

from ..facts import Facts
from ..record import Json
from ..verdict import Verdict


def at_rest(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    for event in record.between("search", None, record.rest):
        peer, found, words = event["peer"], event["body"], set(event["query"].lower().split())
        ranks = [(it["named"], it["matches"]) for it in found]
        verdict.check("A7", ranks == sorted(ranks, reverse=True), "search-out-of-order", event)
        if read := facts.texts_at_rest(peer):
            texts = {record.last_name(doc): text for doc, text in read.items() if record.lists_at_rest(peer, doc)}
            due = [name for name, text in texts.items() if all(it in name or it in text for it in words)]
            if verdict.check("A7", sorted(it["name"] for it in found) == sorted(due), "search", event):
                verdict.check("A7", all(is_right(it, words, texts[it["name"]]) for it in found), "search", event)


def is_right(found: Json, words: set[str], text: str) -> bool:
    def is_in_the_text(hit: Json) -> bool:
        before, rest = text[: hit["position"]], text[hit["position"] :]
        return hit["text"] in words and before.endswith(hit["before"]) and rest.startswith(hit["text"] + hit["after"])

    in_text, hits = sum(it in text for it in words), found["hits"]
    return (
        found["named"] == all(it in found["name"] for it in words)
        and in_text <= found["matches"] <= len(words)  # The manual leaves open whether a word in the name is a match.
        and len(hits) <= 3
        and bool(hits) == bool(in_text)
        and all(map(is_in_the_text, hits))
    )
