# A tablet's second try to sign in was taken for a double tap

- Class: hang
- State: mended
- Found by: `make test` on a clean clone
- Cases: none
- Test: `a quick second tap on Sign in counts if the digits were corrected in between`, `digits that are half typed outlast an answer that the peer misses`

**How it showed.** In `people.test.ts` a tablet gives wrong digits, and then the right ones. Once, the owner's page did not say "is signed in" within 180 s.

**Cause.** That run left no trace, so it is not known which of two faults it met. Each leaves the right digits unsent, with no message, and each now has a test that fails without its fix.

1. On a touch screen, `guardGestures` swallows a tap on a button that comes within 500 ms of the last. On a quick machine the test's two taps are that close, though it types between them.
2. When the peer misses one answer, "Waiting for Driftline" takes the form's place. The form came back empty, and a tap then sent nothing.

**Fix.** Typing ends a gesture. The digits are kept outside the form.

**Wrong guess.** The owner's page looked guilty, since the test waited there. It only polls, and had nothing to show.
