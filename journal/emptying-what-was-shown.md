# Emptying only what was shown

**The problem.** `trash empty --yes` tells its user to look at `driftline trash` first. A deletion that arrived between the two commands was destroyed unseen.
But the manual also lets a script run `trash empty --yes` alone, and nothing tells a script from a person.

| Option | Why not |
|---|---|
| Refuse unless the trash has been listed | Every script that follows the manual stops. |
| Have `trash` print a code that `--yes` must repeat | The same, and people too. |
| Let a listing count for an hour | Whoever looks before dinner is not protected, and a clock decides what is deleted. |
| **Hold an emptying to the last listing, if there is one** | Chosen. `restore --all` treats its preview so. |

- A listing ends when an emptying has left nothing unseen. Otherwise one look would hold a nightly script for good.
- What the peer itself has deleted counts as seen, so `trash`, `rm x`, `trash empty --yes` works as before. That does not hold once other people can sign in there.
- A name of which the listing has nothing is not held to it. Its user knows of it from elsewhere.
- The terminal's listing is on disk, since a restart would otherwise end the guard in silence. A full disk keeps it only in memory, because emptying is how room is made.
- The peer judges the identities and contents inside the filing. A check in the command would leave a gap.

One request also takes less work: emptying the trash of 1,500 attachments took 11.6 and 13.3 s of the peer's processor, and now takes 0.04 s (dev profile, busy machine, in turns).

**A wrong first guess** was to count the list that the command prints afterwards as a listing always. An empty one would then hold a script's next run to nothing.
