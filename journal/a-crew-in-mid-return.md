# A crew in the middle of its return

## The problem

A crew syncs while it is removed, and again once its edits are handed in. In between it did not. Its admission strands its dead changes, and all that is
typed on an old copy is stranded too. That takes seconds, unless the link drops just then. The check from outside drew that (seed 63894679 at `7820241`): in half an hour,
none of 10,292 characters showed on a shipmate. The fuzzer got into that state often, and never asked whether shipmates saw each other.

## Options

Only the last was built. The others fail for a reason that needs no figure.

| Option | |
|---|---|
| Make the admission a claim as well | The documents must still catch up before anything can be issued, and that is the long part. |
| Put the dead changes back, and defer stability again | Not once a document has taken a newer base, which lacks the markers that they name. |
| Let authors issue again with no claim | An author with an old disk would make a second version, and no claim would stand between the two. It also needs the newer base. |
| Send stranded changes, and apply them by their keys | A refresh gives stranded text new keys, other ones on each peer. Two inserts in one place would stand in two orders for the whole outage. |
| **Send the old copy with them, and let one side's order prevail** | Chosen. It uses the placing that a refresh has, and any difference is gone with the next copy. |

It costs a whole document for each burst of typing, at most a megabyte every three seconds. So it stays within a site, and waits until the council has been
silent for 45 s. That also lets a claim cover all that its carrier holds: once the council is heard, no more of the others' changes arrive.

The fuzzer now asks. Without the merge, 16 of 300 seeds fail. With it, one seed in seven has a merge.

## Who takes one

An old copy hides what is typed on it from other sites. Had every peer at the site taken it, one returning laptop and a silent council would have stranded
a whole station's edits. So a peer whose edits would live takes one only if it was away with the authors.

## Wrong guesses

- [That every edit on board would need a claim](retiring-and-revoking.md#a-removed-crew). The author keeps its right until it reads another's claim, just as after a claim of its own.
- That it takes a second removal. Any outage between the admission and the claim does it.
- That 7,000 seeds had cleared it. The next 212,500 had six false reports of `moved`, [all from one needless step](the-long-tail-of-reports.md#faults-of-the-peers).

## What is left

Since then old copies [go to everyone in contact](bugs/returned-members-edits-wait-for-the-council.md), and strand only what is typed beside stranded text.

- A crew writes apart in a document that is damaged, or only previewed.
- A shipmate that has not yet read of its removal takes nothing, and passes nothing on.
