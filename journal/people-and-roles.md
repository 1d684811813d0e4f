# People, roles, and who typed what

## The problem

One token could do everything. To use a tablet, a crew had to serve plain HTTP and hand that token out, with the right to invite and revoke.
A restart signed the tablet out, and its entries bore the laptop's name. Behind nginx's defaults the page was blank.

The invariants: **no request does more than its role allows**, and **no edit is credited to a person who did not make it.**

## Roles

| Option | Verdict |
|---|---|
| A table from paths to roles in the guard | A new route would be missing from it, and nothing would say so. |
| Derive the role from the method | Wrong both ways: `compare` is a POST that reads, and `GET /v1/people` is for the owner. |
| The role is the name of the method that adds the route | **Chosen.** There is no other way to add one. OpenAPI gets `x-role`, so tests walk every route with each kind of token. |

A socket is opened by a GET, so each of its requests is checked by an exhaustive `match`. A revocation cancels a token that requests and sockets
select on. Checking only at the start would let a slow body land after the removal; a test sends one.

## Who is a person

A person as a member would cost a key, a row and a stream for ever, and cleanup would wait for a tablet. A fleet-wide signed list of people would make a
cook's sign-in wait for the office. So a person is known to one laptop, in `people.json`. The price: a backup brings back that day's list, and
a name is only that laptop's word.

The owner's browser keeps only a token that ends with the run, since anyone on the machine can take a stopped peer's port. A device keeps its lasting token,
which has fewer rights and can be revoked alone. The peer stores its hash, so it could not derive a run's token from it anyway.

Eight digits with five tries give a guesser one chance in 20 million for each code that is out. Wrong tries void only the digits. If they voided the link too, a
stranger could keep everyone out.

## HTTPS

A ship has no public name, so no public authority will sign for it. A self-signed certificate cannot be installed as trusted on an iPhone, by Apple's
documentation as we remember it; no Apple device was tried. An authority whose key stays on a laptop could vouch for any site to every phone that installed it. So the
authority signs one certificate, and its key is dropped. A new certificate makes every device ask again, so a start makes one only when the old has expired.

The site has its own listener and its own limit on connections, so tablets cannot lock the owner out. It is IPv4, as satellite terminals hand out global IPv6.

## Who typed

| Option | Verdict |
|---|---|
| A stream for each person | Streams are kept for ever, on every peer. |
| A field in each change | Every key pays, and the core knows of people. |
| One table for the fleet | 750 sites at 20 sittings a day and 45 bytes are 250 MB a year, on every peer. |
| A table for each document | Follows the text best. But the peer looks at every table after each poll, and each would have to be closed with its document. |
| A table for each top-level folder, of 256 kB | **Chosen.** It is loaded only when read. Beyond the bound, each laptop over its share drops its oldest lines. |

Those sizes are reckoned, not measured. A line has a stream, exact ranges of ids, and a name. One person typing alone makes one range. Ranges never bridge a gap, since the gap may be the
owner's edit. The table is written a second after an edit, and then at most every ten, so no save waits for it. A clean stop writes it first.

We first credited whatever ids an edit was answered with, and looked its document up when the table was written. An independent test broke both: a repeated edit id is answered with
the first try's ids, which may be another's, and a rename in between lost the name. So a person's edit is now preceded by a recall of its id, and its table is chosen then.

History stored only the peer of each step. It now stores the step's ids, as a third variant of what was an `Option`, so old chapters read unchanged. Looking the person up
when a chapter is written would not do, as the name can come later than the text. Two steps are joined only if their ids are consecutive. Joining all of a laptop's neighbouring
steps, as before, and judging by the first and last id would credit the middle of three log lines to the wrong person.

A conflict's side is named after the edits in its seals. We first thought of the newest characters that the laptop has in the passage. That names the author of the
old text when a side has only deleted.

## Protected folders

A stray key on a ship changed the fleet's procedure. The invariant: **a peer that has heard of a protection saves no client's change against it, and no saved edit is dropped.**

| Option | Verdict |
|---|---|
| Receivers drop others' edits | Peers hear at different times, so they would disagree about the text, and a saved edit would be lost. |
| A motion of the council | It would wait for a majority, and change the ledger's format, for a rule that only its reader's own clients obey. |
| Check in the daemon | A name can change between the check and the edit, a conflict's id names no folder, and programs that embed a peer would have no check. |
| A table, read where the core answers a request | **Chosen.** One cached list, and one call each for edits, creations, filings, settlements and attachments. |

The retry of an edit that was saved before the protection is still answered as saved, since receipts are looked up first. A damaged table refuses nothing until it is
fetched again, as to refuse everything would stop a ship's logs.

## Proxies

The page's own files no longer get the `Origin` check: they are public, and without them nothing could say what is wrong. One `OPTIONS` request shows
both a rewritten `Host` and a changed path. Sockets count as cut once they have failed for four seconds while requests were answered.

Our first recipe for nginx was wrong, and the probe caught it: `set $path $1` escapes a numbered capture again, so `%2F` became `%252F`. A named capture is left alone.
The test reads the recipe out of the manual.
