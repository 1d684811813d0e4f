"""Stories of a site that pays by the byte. The relay counts what its link really carries."""

import resource
import signal
import time

from asides import ask, must
from fleet import DOCS
from stories import claim, mishaps, state, story


def carried(fleet, *ways):
    counts = fleet.tell_relay("count")
    return sum(counts[way]["V"] for way in ways)


def all_say(crew, silence):
    return all((it.status() or {}).get("silence", "") == silence for it in crew)


def found(fleet):
    shore = fleet.found("ada:A bo:B cy:C")
    is_metered = fleet.rng.random() < 0.7
    return shore, [fleet.admit("sam", "V", shore[0], metered=is_metered), fleet.admit("tim", "V", shore[0])]


@story
def silent_site(fleet):
    """A ship pauses, leaves its hours and uses up its budget, through kills. It may be removed meanwhile."""
    shore, crew = found(fleet)
    rng = fleet.rng
    fleet.probe(shore + crew, DOCS)
    fleet.sleep(4)
    least = carried(fleet, "up", "down")
    time.sleep(3)  # Shipmates tell each other their counts by the real clock.
    usage = sum(it["bytes"] for it in must(crew[0], "/v1/usage")["days"])
    most = carried(fleet, "up", "down")
    claim(fleet, "L3", "usage", 0.97 * least <= usage <= 1.03 * most or [least, usage, most])

    hour = (time.gmtime().tm_hour + 12) % 24
    rules = {
        "paused": [("/v1/pause", {}, "POST"), ("/v1/resume", {}, "POST")],
        "off-schedule": [("/v1/schedule", {"windows": it}, "PUT") for it in ([f"{hour:02}:00-{hour:02}:01"], [])],
        "out-of-budget": [("/v1/budget", {"bytes": it}, "PUT") for it in (1000, None)],
    }
    for silence in rng.sample(list(rules), 2):
        must(rng.choice(crew), *rules[silence][0])
        claim(fleet, "L2", f"says-{silence}", fleet.soon(lambda why=silence: all_say(crew, why)))
        fleet.sleep(1)
        before = carried(fleet, "up")
        for peer in rng.choice([crew[:1], crew[1:], crew]):
            peer.stop()
        for peer in crew:
            peer.start()
        fleet.probe(crew)
        if rng.random() < 0.5:
            fleet.remove(shore[0], crew)
            fleet.cleanup_passes(shore[0])
        fleet.sleep(2)
        claim(fleet, "L2", f"sends-{silence}", [carried(fleet, "up") - before, all_say(crew, silence)], [0, True])
        must(rng.choice(crew), *rules[silence][1])
        fleet.probe(shore + crew, DOCS)


@story
def paused_on_bad_disks(fleet):
    """A laptop is told to pause while its disk is full. Later its shipmate loses its data while the site is silent."""
    _, crew = _, (sam, tim) = found(fleet)
    fleet.cleanup_passes(tim)
    tim.stop()
    resource.prlimit(sam.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    is_taken = ask(sam, "/v1/pause", {})[0] == 200
    resource.prlimit(sam.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    sam.restart(signal.SIGTERM)
    claim(fleet, "L2", "pause-is-forgotten", is_taken and not all_say([sam], "paused"), False)
    must(sam, "/v1/pause", {})
    tim.start()
    fleet.until("both are silent", lambda: all_say(crew, "paused"))
    tim.lose_disk("empty")
    tim.start()
    claim(fleet, "L2", "fetches-from-its-shipmate", fleet.soon(lambda: tim.read(DOCS[0]), 10))
    for peer in crew:
        must(peer, "/v1/resume", {})


@story
def metered_storm(fleet):
    """Every ordinary fault, with a metered ship."""
    shore = fleet.found("ada:A bo:B cy:C")
    crew = [fleet.admit(name, "V", shore[0], metered=True) for name in ("sam", "tim")]
    for _ in range(2):
        mishaps(fleet, shore + crew, 5)
        fleet.heal()
        fleet.probe(shore + crew, DOCS)


@story
def near_the_budget(fleet):
    """A ship that has nearly used its budget still exchanges each day's edits. A revoked laptop has no say in that."""
    shore, (sam, tim) = found(fleet)
    fleet.sleep(2)
    fleet.remove(shore[0], [tim], "revoke")
    fleet.until("it has heard", lambda: state(tim) == "revoked")
    tim.call("/v1/pause", {})
    tim.restart()
    fleet.sleep(2)
    claim(fleet, "M9", "revoked-laptop-pauses-its-site", all_say([sam], None))
    must(sam, "/v1/resume", {})
    tim.lose_disk("gone")
    fleet.create("bulk.md", fleet.rng.randbytes(3_000_000).hex(), shore[0])
    fleet.settle()
    must(sam, "/v1/budget", {"bytes": must(sam, "/v1/usage")["month"] * 100 // 91}, "PUT")
    for _ in range(3):
        is_over = fleet.soon(lambda: must(sam, "/v1/usage")["silent_until"], 30)
        claim(fleet, "L4", "contact-ends", [is_over, all_say([sam], "near-budget")], [True, True])
        fleet.load = 2
        fleet.sleep(2)
        fleet.load = 0
        marks = fleet.fresh(2, keep=True)
        for peer, mark in zip((sam, shore[0]), marks, strict=True):
            peer.edit(DOCS[0], lambda text, mark=mark: [[0, 0, mark]])
        must(sam, "/v1/resume", {})
        has_crossed = fleet.soon(lambda marks=marks: all(it.shows(DOCS[0], marks) for it in (sam, shore[0])))
        claim(fleet, "L4", "one-contact-delivers", has_crossed)
    must(sam, "/v1/budget", {"bytes": None}, "PUT")
