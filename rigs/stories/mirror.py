"""A story of a folder that follows the documents."""

import subprocess
import time
from collections import Counter

from asides import meanwhile, must, new_id
from fleet import PROGRAM, path
from stories import claim, mishaps, story, text_of

DOC = "watch.txt"


@story
def mirrored(fleet):
    """One person adds lines to a file, and another to its document, while `mirror` and the peers are killed."""
    peers = ada, bo, _ = fleet.found("ada:A bo:B cy:C")
    fleet.load, folder, lines = 1, fleet.root / "mirror", ["heading"]
    fleet.create(DOC, "heading\n", ada)

    def start():
        with open(fleet.root / "mirror.log", "a") as log:
            return subprocess.Popen([PROGRAM, "mirror", folder, "--dir", bo.dir], stdout=log, stderr=log)

    def writer(peer, rng):
        lines.append(line := new_id(peer) + rng.choice(["", "-and-a-much-longer-entry"]))
        if peer is ada:
            return must(ada, path(DOC) + "/append", {"id": line, "text": line + "\n"})
        loaded = (folder / DOC).read_text().splitlines()
        time.sleep(rng.random() * 0.5)
        loaded.insert(rng.randint(1, len(loaded)), line)
        (fleet.root / "saving").write_text("\n".join(loaded) + "\n")
        (fleet.root / "saving").rename(folder / DOC)
        peer.note("file-saved", lines=loaded)

    mirror = start()
    try:
        fleet.until("the file is written", (folder / DOC).exists)
        with meanwhile(fleet, [ada, bo], writer, pause=0.7):
            for _ in range(8):
                mishaps(fleet, peers, 0.5)
                fleet.sleep(fleet.rng.random())
                claim(fleet, "I6", "mirror-stays-up", mirror.poll(), None)
                mirror.kill()
                mirror.wait()
                fleet.note("mirror-killed")
                mirror = start()
                fleet.sleep(0.5)
        fleet.heal()
        fleet.settle()
        fleet.soon(lambda: (folder / DOC).read_text() == text_of(ada, DOC) == text_of(bo, DOC))
        claim(fleet, "I6", "file-follows", (folder / DOC).read_text() == text_of(ada, DOC))
    finally:
        mirror.kill()
        mirror.wait()
    found = Counter(text_of(ada, DOC).split())
    set_aside = {line for it in folder.glob("saved-during-export-*") for line in it.read_text().split()}
    claim(
        fleet, "I6", "line-lost", [it for it in lines if not found[it] and not (it[:2] == "bo" and it in set_aside)], []
    )
    claim(fleet, "I6", "line-doubled", list(found - Counter(lines)), [])
