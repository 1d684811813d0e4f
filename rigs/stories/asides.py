"""Clients that a story runs beside the usual load. All that they send and get is recorded, and the story judges it."""

import contextlib
import random
import threading
import time
import traceback

from fleet import UNSURE, SetUp


def ask(peer, where, body=None, method=None):
    """One try. Returns the status and the answer."""
    began = peer.fleet.now()
    if body and "id" in body:
        peer.note("aside", id=body["id"], request=body)
    status, answer = peer.call(where, body, method)
    peer.note("call", t0=began, where=where, method=method, request=body, status=status, body=answer)
    return status, answer


def insist(peer, where, body=None, method=None):
    """Sends it unchanged until it is answered."""
    deadline = time.monotonic() + 300
    while time.monotonic() < deadline:
        if peer.process and (reply := ask(peer, where, body, method))[0] not in UNSURE:
            return reply
        time.sleep(0.1)
    raise SetUp(f"{peer.name} answers {where}")


def must(peer, where, body=None, method=None):
    status, answer = insist(peer, where, body, method)
    if status >= 300:
        raise SetUp(f"{peer.name} takes {method or ''} {where} {body}: {answer}")
    return answer


def new_id(peer):
    return f"{peer.name}-aside-{next(peer.fleet.ids)}"


@contextlib.contextmanager
def meanwhile(fleet, peers, step, pause=0.15):
    """Calls `step(peer, rng)` again and again for each peer."""
    over = threading.Event()

    def client(peer, rng):
        try:
            while not over.wait(rng.expovariate(1 / pause)):
                step(peer, rng)
        except Exception:
            fleet.note("set-up-failed", what=traceback.format_exc())

    threads = [threading.Thread(target=client, args=(it, random.Random(fleet.rng.random()))) for it in peers]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()
