# After a write-off, `bring-home` brought back what people had deleted since

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `text_that_a_write_off_kept_and_a_person_deleted_does_not_come_home`

**How it showed.** A camp wrote off what it lacked, and people then made "45" into "60". The lost base's folder turned up, and the fleet read "4560". In any later fork, deletes of older text were dropped too.

**Cause.** All ids of every write-off counted as never had, though a write-off may keep some.

**Fix.** A write-off that both sides have been through is ignored. Of another that may have kept some ids, a passage is held back and printed if this side's document has got past it in its author's stream.

**Cost.** The command then fails, and a person must compare. If cleanup has left nothing of a stream in the document, nothing shows that it was ever here. Its text then comes home, and is listed.
