"""Stories of readers, and of newcomers who read before they are admitted."""

from asides import ask, new_id
from fleet import DOCS, path
from stories import claim, mishaps, state, story


@story
def reader_carries(fleet):
    """A ship's only writer dies at sea. Its shipmate may only read, is removed too, and must bring the edits home."""
    ada, bo, cy, sam = fleet.found("ada:A bo:B cy:C sam:V", voters=fleet.rng.choice([0, 3]))
    reader = fleet.admit("rea", "V", ada, reader=True)
    mishaps(fleet, [ada, bo, cy, sam, reader], 2, network=False)
    fleet.cleanup_passes(reader)
    doc, version = path(DOCS[0]), reader.call(path(DOCS[0]) + "/versions")[1][-1]["id"]
    for where, body, method in [
        (path("new.md"), None, "PUT"),
        (doc + "/append", {"id": new_id(reader), "text": "x"}, None),
        (doc + "/rename", {"id": new_id(reader), "to": "x"}, None),
        (doc + "/restore", {"id": new_id(reader), "version": version}, None),
        (doc, None, "DELETE"),
        ("/v1/folders/ice", None, "DELETE"),
    ]:
        claim(fleet, "M11", "reader-changes", [where, ask(reader, where, body, method)[0]], [where, 403])
    claim(fleet, "M11", "reader-votes", "rea" in ada.roster()["council"]["voters"], False)
    fleet.split([sam, reader])
    fleet.sleep(3)
    sam.lose_disk("gone")
    fleet.remove(ada, [sam], "retire")
    fleet.remove(ada, [reader])
    fleet.cleanup_passes(ada)
    fleet.heal()
    fleet.sleep(fleet.rng.random() * 0.5)
    reader.restart()


@story
def early_reader(fleet):
    """With no council in reach, a newcomer reads on a ticket that a second one tries too. Anyone may restart."""
    ada, _, _, di = fleet.found("ada:A bo:B cy:C di:D")
    fleet.cleanup_passes(ada)
    fleet.note("spread")
    fleet.split([ada, di])
    shore = [it for it in fleet.peers.values() if it not in (ada, di)]
    fleet.sleep(2)
    ticket = ada.cli("invite").stdout.split()[0]
    folders = fleet.rng.choice([None, ["/"]])
    new = fleet.add("nia", fleet.rng.choice("ADN"), ticket=ticket, apart=shore, folders=folders)

    def follows():
        mark = fleet.fresh(1, keep=True)
        di.edit(DOCS[0], lambda text: [[0, 0, mark]])
        is_read = fleet.soon(lambda: new.shows(DOCS[0], mark))
        return [is_read, fleet.soon(lambda: new.call("/v1/search?q=log")[0] == 200), state(new)]

    claim(fleet, "M12", "reads-at-once", follows(), [True, True, "joining"])
    if fleet.rng.random() < 0.5:
        ada.back_up()
    second = fleet.add("used", "U", ticket=ticket, apart=shore, clients=False)
    mishaps(fleet, [ada, di, new], 3, network=False)
    claim(fleet, "M12", "reads-on", follows(), [True, True, "joining"])
    claim(fleet, "M12", "saves-unadmitted", new.saved, [])
    claim(fleet, "X2", "ticket-used-early", second.call(path(DOCS[0]))[0], 503)
    fleet.heal()
    fleet.sleep(fleet.rng.random() * 0.5)
    fleet.rng.choice([ada, di, new]).restart()
    claim(fleet, "M12", "admitted", fleet.soon(lambda: state(new) == "member"))
    claim(fleet, "X2", "ticket-used-told", fleet.soon(lambda: (second.status() or {}).get("refused")))
    claim(fleet, "X2", "ticket-used", [state(second), second.call(path(DOCS[0]))[0]], ["joining", 503])
    second.lose_disk("gone")
    fleet.probe([ada, new])
