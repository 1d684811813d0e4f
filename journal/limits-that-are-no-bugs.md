# Limits that are no bugs

A limit that breaks a line of [the list of promises](../rigs/stories/PROMISES.md) has a file among [the bugs](bugs/README.md). These are merely slow, or lie outside what is promised.
The verdicts are model-labelled, from reading.

| Limit | Why it is no bug |
|---|---|
| In a fleet of two, neither can remove a silent other. With most voters away, cleanup waits. | M6 promises those only with a majority, and M5 forbids both sides to remove each other. |
| A lone voter that has lost a commit needs `restore-council`. One that was made the only voter waits for every member after a restart. | F4 demands that a disk which may be old decides nothing. That outweighs F1 and M6, which say so. Editing and delivery go on. |
| A write-off waits for every member, and all then fetch every document again. | S3 demands the wait. The fetching is merely slow. |
| One turn takes 5 s to withdraw 739,000 edits, or 2 s to purge after three days. A megabyte of the worst Markdown holds up its tab. | Merely slow: each ends by itself. |
| The simulator was stopped after half an hour of `thin-surge`. | That is the rig's speed. `thin-surge-quick` is in `make test`. |
| A retired peer is sent the fleet's past on each new link. | It costs bytes, and no member's edit. [What it learns](bugs/expelled-key-follows-the-roster.md) is a bug. |
| Two sites with no address do not link. Nor does a tunnel pass a proxy that opens TLS, or wants NTLM or SOCKS. | No path exists by the means that N5 names. [Other paths](bugs/some-paths-pass-nothing.md) are a bug. |
| If only one pair of peers can link a site to the fleet, finding it takes up to hours among 600. | Merely slow. N5 promises that they link, and S2 begins with contact. |
| Removed crews that meet on a very thin link [wait minutes behind their seals](bugs/seals-held-up-an-old-copy.md). Documents that nobody has open [come home eight to a claim](bugs/stranded-document-comes-home-last.md). | Merely slow: the link is busy all the while, and each ends by itself. |
| Two authors who are apart can take a document past 512 MiB. It then takes only deletes. | It still syncs, nothing is lost, and the manual says so. Peers that are apart cannot share a cap. |
| Multicast DNS shows eight bytes of a laptop's public key. | X2 promises that a stranger gets no text, and nothing promises that a laptop goes unrecognised. |
| The dependencies have not been checked against RustSec's database. No seed of the decoders' fuzzer had an old copy when that was last read. No build has run on a real Windows machine or Mac. | These are gaps in the checks. No fault is known. |
