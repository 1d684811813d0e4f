"""Has one build make the folders that every later build must open. Run it from the project's root:

    DRIFTLINE=PROGRAM python3 -B rigs/upgrade/keep.py COMMIT

It writes rigs/upgrade/kept/FORMAT/: an archive of each fleet's stopped folders, and beside it what that same build
then read in them, and what the fleet came to once all had met. It needs strace and Chromium, and uses only loopback.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parent.parent))
from laptop import PROGRAM, UNANSWERED, Laptop, start, stop, until

HERE = Path(__file__).parent
LOG, BUSY, HOPELESS, MANUAL = "log.md", "busy.md", "hopeless.md", "manuals/engine.md"
# Neighbours in this list differ in case, in composition, or as a file from a folder.
ODD_NAMES = ["Log.md", "caf\u00e9.md", "cafe\u0301.md", "dir", "dir/x", ".profile", "../up", "12:30", "CON"]
ODD_NAMES += [" spaced ", "a//b/", "100%~2", "氷/🐧.md", "<b>&\"'", "back\\slash", "long-" + "n" * 250]


class Fleet:
    def __init__(self, root: Path) -> None:
        self.root, self.net = root, f"127.{random.randint(16, 127)}.{random.randint(0, 255)}"
        self.laptops: list[Laptop] = []
        self.facts: dict[str, Any] = {}

    def add(self, name: str, site: str, *invite: str) -> Laptop:
        """The first founds the fleet, and invites the others."""
        laptop = Laptop(self.root, name, scale=20, host=f"{self.net}.{len(self.laptops) + 1}")
        self.laptops.append(laptop)
        founder = self.laptops[0]
        how = ["init"] if laptop is founder else ["join", founder.cli("invite", *invite)]
        laptop.join(*how, site=site, kbit=10_000)
        return laptop


def day(number: int) -> str:
    return f"Day {number}: wind {10 + number} kn.\n"


def insert_after(laptop: Laptop, doc: str, line: str, text: str) -> None:
    laptop.edit(doc, (laptop.text(doc).index(line) + len(line), 0, text))


def delete(laptop: Laptop, doc: str, line: str) -> None:
    laptop.edit(doc, (laptop.text(doc).index(line), len(line), ""))


def spread(doc: str, first: Laptop, *others: Laptop) -> None:
    until(f"{doc} spreads", lambda: all(it.text(doc) == first.text(doc) for it in others))


def clean_up(first: Laptop, *others: Laptop) -> None:
    """Waits until all that these have now is stable, and its markers are gone."""
    first.write("scrap", "x")
    delete(first, "scrap", "x")
    until("all have it", lambda: first.status()["reach"] == "everyone")
    until("cleanup", lambda: not any(it.status()["markers"] for it in (first, *others)))


def damage(laptop: Laptop, text: str) -> None:
    """Flips one bit in each copy of this text in a stopped peer's table, and takes the parity away."""
    (laptop.dir / "data/blobs.parity").unlink()
    table, sound = laptop.dir / "data/blobs.redb", text.encode()
    data = table.read_bytes()
    assert sound in data, "the text is in the table"
    with table.open("r+b") as file:
        file.write(data.replace(sound, bytes([sound[0] ^ 1]) + sound[1:]))


def give_up(voters: list[Laptop], camp: Laptop) -> None:
    """The voters lose a document and give it up. The camp had a good copy, and finds that among its losses."""
    lost = os.urandom(16).hex()
    voters[0].write(HOPELESS, lost)
    clean_up(*voters, camp)
    stop(camp)
    voters[0].write(HOPELESS, "Sound entry.\n")
    spread(HOPELESS, *voters)
    stop(*voters)
    start(*voters)
    stop(*voters)
    for voter in voters:
        damage(voter, lost)
    start(*voters)

    def is_damaged(laptop: Laptop) -> bool:
        with suppress(*UNANSWERED):
            laptop.text(HOPELESS)
        return HOPELESS in laptop.status()["damaged"]

    until("the damage shows", lambda: all(map(is_damaged, voters)))
    voters[0].cli("give-up", HOPELESS)
    start(camp)
    spread(HOPELESS, *voters, camp)
    until("the camp is told", lambda: any(it["kind"] == "given-up" for it in camp.call("/v1/losses")))


def kill_in_mid_flush(laptop: Laptop) -> None:
    """Writes until a flush begins, and kills the peer at its third write to the table."""
    time.sleep(1)
    table, kill = str(laptop.dir / "data/blobs.redb"), "inject=pwrite64:signal=KILL:when=3"
    with subprocess.Popen(["strace", "-fqq", "-o", os.devnull, "-P", table, "-e", kill, "-p", str(laptop.pid)]):
        until("strace has it", lambda: "TracerPid:\t0" not in Path(f"/proc/{laptop.pid}/status").read_text())
        try:
            for _ in range(500):
                laptop.write("filler", "-" * 50_000)
                laptop.edit("filler", (0, 50_000, ""))
        except UNANSWERED:
            return
        finally:
            laptop.stop(signal.SIGKILL)
    raise TimeoutError("no flush came")


def return_half_way(stray: Laptop, news: str) -> None:
    """Kills a returning peer once it has a preview with `news`, while its edit waits for the markers."""
    copy, salvage = stray.dir.with_name("copy"), stray.dir.with_name("salvage")

    def has_both() -> bool:
        os.kill(stray.pid, signal.SIGSTOP)
        shutil.copytree(stray.dir / "data", copy)
        subprocess.run([PROGRAM, "doctor", "--dir", copy, "--salvage", salvage], capture_output=True, check=False)
        # Beside a stranded document, the fleet's copy goes here.
        found = any(news in it.read_text() for it in salvage.glob(f"lost+found/{BUSY}*"))
        shutil.rmtree(copy)
        shutil.rmtree(salvage)
        if not found:
            os.kill(stray.pid, signal.SIGCONT)
        return found

    stray.configure(up_kbit=16, down_kbit=16)
    stray.start(scale=2)
    with stray.opened(BUSY):
        until("it has a preview and a stranded edit", has_both)
        stray.stop(signal.SIGKILL)
    stray.configure(up_kbit=10_000, down_kbit=10_000)


def fleet(it: Fleet) -> None:
    """ada, bo and cy vote. The others are each left in another state; README.md beside this lists them."""
    ada, bo, cy = voters = [it.add("ada", "rothera"), it.add("bo", "halley", "--operator"), it.add("cy", "signy")]
    camp = it.add("camp", "sky-blu")
    ada.cli("voters", "ada", "bo", "cy")
    until("the voters sit", lambda: sorted(ada.call("/v1/fleet")["council"]["voters"]) == ["ada", "bo", "cy"])
    ada.write(LOG, "".join(map(day, range(1, 13))))
    ada.write(BUSY, "Top.\nStruck out.\nBottom.\n")
    ada.write(MANUAL, "# Engine\n\nOil: 15W-40.\n\nTorque: 80 Nm.\n\nFilter: monthly.\n")
    bo.write("odd-text.md", "\ufeffCRLF\r\nCR\rNUL\0 e\u0301 🐧\n")
    for name in ODD_NAMES:
        # Since the first release, such a name is made only by its identity, as a backup is restored.
        cy.write(name + "\x1f0" if "identity" in ada.call("/v1/docs")[0] else name, f"This is {name}.\n")
    give_up(voters, camp)

    ship, mate, stray = it.add("ship", "aurora"), it.add("mate", "aurora"), it.add("stray", "polarstern")
    killed, stolen, sold = it.add("killed", "fossil-bluff"), it.add("stolen", "port"), it.add("sold", "port")
    clean_up(*it.laptops)
    stop(*it.laptops)

    # Each site writes while all the others are off.
    for site, number in ([ship, mate], 2), ([camp], 5):
        start(*site)
        insert_after(site[0], LOG, day(number), f"{site[0].name}, after a line that the shore deletes.\n")
        delete(site[0], LOG, day(8))
        spread(LOG, *site)
        site[-1].write(LOG, f"{site[-1].name}, at the end.\n")
        site[-1].write(f"{site[0].name}/new.md", "Begun out of contact.\n")
        spread(f"{site[0].name}/new.md", *reversed(site))
        stop(*site)
    start(stray)
    insert_after(stray, BUSY, "Struck out.\n", "stray, after a line that the shore deletes.\n")
    stop(stray)
    start(stolen, cy)
    stolen.write(LOG, "A thief's line.\n")
    spread(LOG, stolen, cy)
    stop(stolen, cy)

    start(ada, bo, cy, killed)
    ada.cli("revoke", "stolen", "--reason", "left in a taxi")
    ada.cli("retire", "sold")
    it.laptops.remove(stolen)
    it.laptops.remove(sold)
    bo.cli("remove", "ship", "mate", "stray", "camp", "--reason", "wintering")
    for number in 2, 5, 8:
        delete(ada, LOG, day(number))
    delete(ada, BUSY, "Struck out.\n")
    clean_up(*voters, killed)
    start(camp)
    until("camp has its reports", lambda: [not r["provisional"] for r in camp.call("/v1/reports")] == [True] * 4)

    # From here on a member is silent, so markers stay.
    stop(killed)
    ada.edit(BUSY, *((random.randint(0, count), 0, "x") for count in range(6000)))
    ada.edit(BUSY, (0, 6000, ""))
    ada.write(BUSY, "News.\n")
    checkpoint = ada.status()["checkpoint"]
    until("a checkpoint has it", lambda: all(voter.status()["held"] > checkpoint for voter in voters))
    time.sleep(4)
    return_half_way(stray, "News.\n")

    export = it.root / "export"
    ada.cli("export", export)
    (export / MANUAL).write_text((export / MANUAL).read_text().replace("80 Nm", "85 Nm"))
    (export / "%2Eprofile").write_text("This is .profile.\nChanged as a file.\n")
    (export / "added.md").write_text("Added as a file.\n")
    insert_after(bo, MANUAL, "Filter: monthly.\n", "Belt: yearly.\n")
    spread(MANUAL, bo, ada, cy, camp)
    stop(camp, cy, ada)
    bo.stop(signal.SIGKILL)

    start(killed)
    insert_after(killed, LOG, day(10), "killed, just before the flush.\n")
    delete(killed, LOG, day(11))
    kill_in_mid_flush(killed)


def lone(it: Fleet) -> None:
    """A fleet of one, with an unused ticket, and typing that waits in a browser."""
    solo = it.add("solo", "rothera")
    solo.write(LOG, day(1) + day(2))
    clean_up(solo)
    it.facts["ticket"] = solo.call("/v1/fleet/invite", {"expires_seconds": 50 * 365 * 86400})["ticket"]
    solo.write(LOG, day(3))
    query = urllib.parse.urlencode({**solo.call("/v1/sign-in-codes", method="POST"), "to": f"/doc?name={LOG}"})
    link, typed = f"http://{solo.http}/#{query}", "Typed while the peer was down."
    stored = subprocess.check_output(["node", str(HERE / "draft.mjs"), link, str(solo.pid), typed])
    # The page ends the last line as it is begun.
    it.facts["draft"] = {"doc": LOG, "typed": typed + "\n", "storage": json.loads(stored)}
    stop(solo)


def texts(laptop: Laptop) -> dict[str, str]:
    until(f"{laptop.name} reads", lambda: laptop.call("/v1/docs"))
    return {doc["name"]: laptop.text(doc["name"]) for doc in laptop.call("/v1/docs")}


def look_alone(laptop: Laptop) -> dict[str, Any]:
    laptop.start()
    seen = {"texts": texts(laptop), "reports": laptop.call("/v1/reports"), "losses": laptop.call("/v1/losses")}
    status, roster = laptop.status(), laptop.call("/v1/fleet")
    seen["status"] = {key: status[key] for key in ("name", "site", "key", "state", "operator", "stranded", "removal")}
    seen["fleet"] = {key: roster[key] for key in ("id", "epoch", "history", "policy")}
    laptop.stop()
    return seen


def meet(laptops: list[Laptop]) -> dict[str, str]:
    def is_at_rest(status: Any) -> bool:
        return (status["state"], status["reach"], status["stranded"], status["markers"]) == ("member", "everyone", 0, 0)

    start(*laptops)
    until("all are at rest", lambda: all(is_at_rest(laptop.status()) for laptop in laptops))
    until("all agree", lambda: all(texts(laptop) == texts(laptops[0]) for laptop in laptops))
    return texts(laptops[0])


def keep(
    story: Callable[[Fleet], None],
    commit: str,
    look: Callable[[Laptop], Any] = look_alone,
    meet: Callable[[list[Laptop]], dict[str, str]] = meet,
) -> None:
    with tempfile.TemporaryDirectory() as root:
        it = Fleet(Path(root))
        try:
            story(it)
            archive = it.root / f"{story.__name__}.tar.gz"
            with tarfile.open(archive, "w:gz") as tar:
                for folder in [*(laptop.dir for laptop in it.laptops), *it.root.glob("export")]:
                    tar.add(folder, folder.name)
            peers = {laptop.name: look(laptop) for laptop in it.laptops}
            facts = {"commit": commit, **it.facts, "peers": peers, "together": meet(it.laptops)}
            kept = HERE / "kept" / (it.laptops[0].dir / "data/format").read_text().split()[0]
            kept.mkdir(parents=True, exist_ok=True)
            shutil.copy(archive, kept)
            (kept / f"{story.__name__}.json").write_text(json.dumps(facts, indent=1) + "\n")
            print(f"{kept / archive.name}: {archive.stat().st_size:,} bytes")
        finally:
            for laptop in it.laptops:
                laptop.stop(signal.SIGKILL)


if __name__ == "__main__":
    for each in fleet, lone:
        keep(each, commit=sys.argv[1])
