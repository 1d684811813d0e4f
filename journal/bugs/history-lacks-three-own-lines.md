# A laptop's history lacked three lines that had been saved on it

- Class: promise
- State: open
- Found by: the story `restores`, seed 841493978, at 3bc69b57
- Test: none

**How it showed.** As D5. All peers added lines, wiped documents and restored them. In the end, three lines that a ship's laptop had saved were in no version of its history, so they could not be restored there.
It had been killed three times. There was no power cut, damage or full disk, so no admitted exception applies.

**Cause.** Not traced. The story held at 799f2bb8, with another seed.
