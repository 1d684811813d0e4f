# Changed checks: a side that knows only its line can be chosen

`a side that knows one line of a manual that was pasted anew cannot be chosen`, in `web/tests/conflict-sides.test.ts`, asserted the limit that is now lifted. It has become two tests.

- With the same story, the button must appear, and the side's result must be exactly the manual with the change on its line.
- With a manual of equal lines, it asserts what it did: "bo had, in part", and no button. It first waits for bo's whole line, so that it cannot pass before the answer has come.
