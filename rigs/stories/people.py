"""Stories of people who sign in to a laptop, and of protected folders."""

from collections import Counter

from asides import answered, meanwhile, must, new_id, raw
from attached import file_path
from fleet import path
from stories import claim, mishaps, story, text_of

DOC, MANUAL = "galley/menu.md", "manuals/pump.md"


def sign_in(peer, name, read_only=False):
    digits = must(peer, "/v1/people", {"name": name, "read_only": read_only})["digits"]
    token = must(peer, "/v1/sign-in", {"code": digits})["token"]
    claim(peer.fleet, "U1", "code-used-twice", raw(peer, "/v1/sign-in", {"code": digits})[0], 401)
    return token


def changes(peer, doc):
    folder = doc.split("/")[0]
    return [
        (path(f"{folder}/new.md"), None, "PUT"),
        (path(doc) + "/append", {"id": new_id(peer), "text": "refused\n"}, None),
        (path(doc) + "/edits", {"id": new_id(peer), "patches": [[0, 1, ""]]}, None),
        (path(doc) + "/rename", {"id": new_id(peer), "to": "out.md"}, None),
        (path(doc), None, "DELETE"),
        (f"/v1/folders/{folder}", None, "DELETE"),
        (f"/v1/folders/{folder}/rename", {"id": new_id(peer), "to": "moved"}, None),
        (file_path(f"{folder}/new.bin"), b"refused", "PUT"),
    ]


def is_refused(peer, promise, code, request, token=None):
    status, answer = answered(peer, *request, token=token)
    got = answer.get("code") if isinstance(answer, dict) else answer
    claim(peer.fleet, promise, f"not-{code}", got == code or [peer.name, request[0], status, answer])


def append(peer, doc, token=None):
    line = new_id(peer)
    return line, *answered(peer, path(doc) + "/append", {"id": line, "text": line + "\n"}, token=token)


def each_stands_once(fleet, peers, doc, lines):
    fleet.heal()
    fleet.settle()
    for peer in peers:
        found = Counter(text_of(peer, doc).split())
        claim(fleet, "S3", "line-lost", list(Counter(lines) - found), [])
        claim(fleet, "T2", "line-doubled-or-refused", list(found - Counter(lines)), [])


@story
def people_aboard(fleet):
    """Two people write through each of two laptops, a cadet tries to, and one is shut out just before a kill."""
    peers = ada, _, cy, _, sam, _ = fleet.found()
    fleet.load, writers = 1, {"heading": "ada"}
    fleet.create(DOC, "heading\n", ada)
    tokens = {it: {name: sign_in(it, name) for name in ("cook", "mate")} for it in (ada, sam)}
    cadets = {it: sign_in(it, "cadet", read_only=True) for it in tokens}
    managing = [
        ("/v1/people", {"name": "friend"}, None),
        ("/v1/people/cadet", None, "DELETE"),
        ("/v1/folders", {"chosen": ["ice"]}, "PUT"),
        ("/v1/fleet/invite", {}, None),
        ("/v1/protections/galley", {"editors": ["V"]}, "PUT"),
        ("/v1/sign-in-codes", {}, None),
        ("/v1/trash", None, "DELETE"),
    ]

    def step(peer, rng):
        name, token = rng.choice(list(tokens[peer].items()))
        line, status, answer = append(peer, DOC, token)
        claim(fleet, "U1", "signed-out", status == 200 or answer)
        writers[line] = f"{name} on {peer.name}"
        is_refused(peer, "U2", "read-only", rng.choice(changes(peer, DOC)), cadets[peer])
        is_refused(peer, "U2", "not-operator", rng.choice(managing), token)

    with meanwhile(fleet, tokens, step):
        mishaps(fleet, peers, 3)
        fleet.split(peers[4:])
        if fleet.rng.random() < 0.5:
            fleet.remove(ada, peers[4:])
            fleet.cleanup_passes(ada)
        mishaps(fleet, peers, 2, network=False)
        fleet.heal()
        fleet.sleep(2)
    for peer in tokens:
        must(peer, "/v1/people/cook", method="DELETE")
        for _ in range(2):
            claim(fleet, "U3", "still-in", answered(peer, path(DOC), token=tokens[peer]["cook"])[0], 401)
            peer.restart()
    cy.lose_disk("empty")
    cy.start()
    each_stands_once(fleet, peers, DOC, list(writers))
    names = {}
    for peer in peers:
        runs = must(peer, path(DOC) + "/authors")["runs"]
        names[peer], at, wrong = [name for name, length in runs for _ in range(length)], 0, []
        for line in text_of(peer, DOC).splitlines(keepends=True):
            writer = writers[line.strip()]
            wrong += [[line, it, writer] for it in {*names[peer][at : at + len(line)]} - {writer, writer.split()[-1]}]
            at += len(line)
        claim(fleet, "U4", "another-is-named", wrong, [])
        claim(fleet, "U4", "names-differ", names[peer] == names[ada] or [peer.name, runs])
    claim(fleet, "U4", "nobody-is-named", set(writers.values()) - set(names[ada]) == set())


@story
def protected_manual(fleet):
    """A folder is protected while a ship writes in it. Those who have heard refuse, through kills and a lost disk."""
    peers = ada, bo, _, di, _, _ = fleet.found()
    fleet.load, lines, heard = 1, ["heading"], set()
    fleet.create(MANUAL, "heading\n", ada)

    def step(peer, rng):
        if peer in heard:
            return is_refused(peer, "U5", "protected", rng.choice(changes(peer, MANUAL)))
        line, status, answer = append(peer, MANUAL)
        if status == 200:
            lines.append(line)
        else:
            claim(fleet, "U5", "editor-refused", peer is not bo and answer["code"] == "protected" or answer)
        if (peer.status() or {}).get("protected"):
            heard.add(peer)

    fleet.split(peers[4:])
    with meanwhile(fleet, peers, step):
        fleet.sleep(1)
        must(ada, "/v1/protections/manuals", {"editors": ["bo"]}, "PUT")
        if fleet.rng.random() < 0.5:
            fleet.remove(ada, peers[4:])
            fleet.cleanup_passes(ada)
        mishaps(fleet, peers, 3, network=False)
        fleet.heal()
        mishaps(fleet, peers, 3)
        fleet.heal()
        claim(fleet, "U5", "all-hear", fleet.soon(lambda: len(heard) == len(peers) - 1))
    fleet.settle()
    di.lose_disk("empty")
    di.start()
    fleet.until("the manual is back", lambda: text_of(di, MANUAL))
    for request in changes(di, MANUAL):
        is_refused(di, "U5", "protected", request)
    each_stands_once(fleet, peers, MANUAL, lines)
