# A removed ship that returned just after an emptying kept the file for good

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `replacing.py a_returned_crew_keeps_an_emptied_file`

**How it shows.** The ship has attached something in that folder at sea. After its return it keeps bytes that were deleted for good, and may warn for ever that it has the only copy.

**Cause.** It held the newest checkpoint, and so the proof. But its folder's table was an old copy, which still had the emptied line. That passed for the file's being listed again.

**Fix.** A peer does not count as current while any table is an old copy.

**Test.** It is a race, which only the case shows: in 4 of 11 runs before the fix, and in none of 9 after. A test of two peers with a lone voter passed without the fix, and was dropped.
