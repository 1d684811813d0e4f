# Typing within a run of control characters was saved backwards

- Class: wrong
- State: mended
- Found by: an independent tester of the clients
- Cases: `typing_beside_zeros_goes_in_backwards`
- Test: `what is typed within a run of zeros is saved in its order` in `web/tests/odd-text.test.ts`

**How it showed.** One step to the right into twenty zero bytes, and "off 12:05" was saved as "50:21 ffo".

**Cause.** The run is drawn as one box. Each key landed at the box's end, while the cursor stayed inside.

**Fix.** A box ends at the cursor. That also holds if the run forms around the cursor.

**Cost.** While a screen has boxes, they are worked out again at each move of the cursor.

**Independent reading.** In Chromium, keys kept their order in runs of zeros, carriage returns and zero-width spaces: after a selection, a delete, a click, a colleague's edit and an input method.
