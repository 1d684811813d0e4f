# `doctor` and `losses` say that all is sound when the only copy of a file is ruined or gone

- Class: wrong
- State: mended
- Found by: an independent test of attachments and parcels, and one of the operator's tools
- Cases: `doctor_calls_a_ruined_file_sound`, `doctor_misses_a_missing_attachment`
- Test: `a_ruined_or_missing_only_copy_is_named_until_it_is_added_again`

**How it shows.** A file rots and the running peer notices, or it is missing from `attachments/`. Neither command says so.

**Cause.** `doctor` hashed only the files that were called whole, and `losses` knew only text.

**Fix.** `doctor` names each addition that lacks its bytes. `losses` and `status` name those that are listed and not known to be at another site, until they are added again or removed. An addition now stores its bytes before its note, so that a crash between the two is no alarm.
