# Entries of a log

**Invariant.** Entries that are added to a log never conflict, split or run together. `fuzz --logs` checks it with no tolerance.

## The problem

A trial of the page found five ways to break it: an entry that an outage interrupts ended inside a colleague's, two lines typed at the end ran together, equal routine lines were a conflict,
so were two first entries, and so was a colleague's addition to a log made just before an outage. The manual promised otherwise, but no code knew what an entry was.

## What was built

| Rule | Mends |
|---|---|
| F2, and the first key on an empty last line, bring the closing line break. Later keys are anchored inside the entry, where no other entry can come. | Splits and lines that run together |
| Typing below one's own last entry goes in front of its break. | Words under a colleague's name |
| A seal says whether it is of an entry (`seals/entering.rs`). That is checked only for being whole lines. | Routine lines, first entries, a line under another's heading |
| The seal of a first text leaves with its text, or never. | [The new document's conflict](bugs/a-new-document-becomes-one-conflict.md) |

| `fuzz --logs` | Seeds that fail |
|---|--:|
| 1018d544's rules, with the keys placed as the page now does | 17 of 40 |
| With entries known to seals, and the rule for first texts | 8 of 200 |
| And a title is no new heading | 17 of 700 |
| And no gateway seals within an entry, two seals over the same characters are no twins, and an entry may be resumed | 4 of 700 |
| And other entries may come above the first words of one | 1 of 400 |
| And above a timed heading, on fresh seeds | [5 of 3,000](bugs/entries-can-still-conflict.md) |
| And between the entries of one seal, and a gateway knows what was appended | 0 of 3,000 |

## Options

- **No seal for an entry.** Cheapest, but a late entry that lands in a line that a prompt author is still typing would be unmarked.
- **All lines at the end are entries.** Real merges have sections that both sides add at the end, and those must stay marked. So a patch or an import is an entry only by its timed heading.
- **A flag from the page.** It would miss `mirror` and other editors, and is lost when a seal has retired in mid-entry. The text itself says enough: keys, a heading, or a break that is older than the words before it.
- **Every new line goes in front of the last break.** No line could then land under a heading that its author had not seen. But it would split the entry that its owner is still typing.
- **`own_line` also closes its line.** A program may go on with that line, as `append` does with a very long one.

## Costs

- A line that is appended or typed at the end can land under a colleague's new heading, unmarked. In contact it would have too, a moment later.
- Two people who type or append different first texts get both, unmarked. If another site has renamed the document meanwhile, it is [still a conflict](bugs/new-document-joins-a-renamed-one.md).
- Text that a program appends with no closing break can still be run into. That is marked.
- So can the first entry of a log that another program has left without a last line break. If that entry is late, a line that follows it may be marked needlessly.
- Two first entries have no blank line between them.

## Two ticks in one box

Both replace the space, which left "[xx]" and a conflict between equal sides. Equal changes cannot be merged in general, since two people may each have taken a drum. A tick can, so it is sealed like a restore, and the spare copy goes by the same proof.
That publishes one seal for each tick.
