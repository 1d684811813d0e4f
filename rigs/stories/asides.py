"""Clients that a story runs beside the usual load. All that they send and get is recorded, and the story judges it."""

import contextlib
import http.client
import json
import random
import threading
import time
import traceback

from fleet import UNANSWERED, UNSURE, SetUp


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


def raw(peer, where, data=None, method=None, token=None):
    """One try, with bytes for a body, and perhaps a person's token. The status is 0 if no whole answer came."""
    began, connection = peer.fleet.now(), http.client.HTTPConnection(peer.http, timeout=20)
    if isinstance(data, dict) and "id" in data:
        peer.note("aside", id=data["id"], request=data)
    try:
        headers = {"Authorization": f"Bearer {token or peer.token()}"}
        if isinstance(data, dict):
            data, headers["Content-Type"] = json.dumps(data).encode(), "application/json"
        connection.request(method or ("GET" if data is None else "POST"), where, data, headers)
        reply = connection.getresponse()
        status, answer = reply.status, reply.read()
        if "json" in reply.getheader("Content-Type", ""):
            answer = json.loads(answer)
    except UNANSWERED:
        status, answer = 0, None
    finally:
        connection.close()
    shown = len(answer) if isinstance(answer, bytes) else answer
    peer.note("raw", t0=began, where=where, method=method, sent=len(data or ""), status=status, body=shown)
    return status, answer


def answered(peer, where, data=None, method=None, token=None):
    """As `raw`, until there is an answer, or the disk is lost."""
    disk, deadline = peer.disk, time.monotonic() + 300
    while (reply := raw(peer, where, data, method, token))[0] in UNSURE and peer.disk == disk:
        if time.monotonic() > deadline:
            raise SetUp(f"{peer.name} answers {where}")
        time.sleep(0.1)
    return reply
