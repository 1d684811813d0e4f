# A small volume that others' large pastes have filled does not recover

- Class: promise
- State: open
- Found by: `make cases`, at d8b544b4
- Cases: `large_pastes_fill_the_disk`
- Test: none

**How it showed.** On a volume of 48 MB, after pastes of 7.8 MB. With everyone back in contact, and a text of six bytes, the peer still called its disk full 40 minutes later on its clock. The case holds on d614c6e3.

**Cause.** Not traced. With 7.7 MB free it rations as it should. Once the council is back its table grows by 5.4 MB, perhaps by the part of a paste that it keeps for resuming, and it never reaches the new checkpoint.

**Tried.** A peer whose room is spent kept no part over 512 KiB. The case still failed three times of three, and the table still grew by 4.9 MB, just after the peer had come to hold the new checkpoint. So parts are not the cause.
At d614c6e3 it does not grow then. The next suspects are the seals of the pastes, and a compaction whose flush fails and keeps its pages.
