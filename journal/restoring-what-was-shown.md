# Restoring only what was shown

**Problem.** An independent test of the page lost a warning to "Put back", and a colleague's line to "Go back in time". Both planned their deletes at the last click, from text that the user had not seen.

## Put back

The options were reasoned against the four reported losses. Only the last was built.

| Option | Verdict |
|---|---|
| Replace only what the same version typed | Mends the four. But a version has up to five minutes of typing, so a warning typed ten seconds later still goes. |
| Never delete | Makes "4548" of 45 and 48. |
| Delete only text that the request names | Chosen. It costs one question when the place is taken, and needs no rule about authors or times. |

The request names the text, and not a version, so typing elsewhere in a busy document does not repeat the question.
One guess is left, and it only inserts: new words count as a changed neighbour if they are no more than the neighbour had, and would not run into the passage.

## Going back in time

| Option | Verdict |
|---|---|
| One hash of the whole preview | Never applies while anyone in the fleet types. |
| The list of previewed documents | Still takes out a line that is added to one of them. |
| A hash for each document, of its present and its restored text | Chosen. The rest is restored, and the changed ones are named. |

The manual's two commands share no state, and a new flag would leave them unsafe as people already type them. So the peer remembers the last preview for a time, as it does for the trash.
A restart between the two forgets that, and `--yes` then acts as it does with no preview.
