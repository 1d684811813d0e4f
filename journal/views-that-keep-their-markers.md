# Trimming and widening a view

**The problem.** A view that outgrows its room drops its markers at the end of a poll. The next late insert is anchored at one, so the view is built again from the whole journal, and trimmed again.
After a blackout no checkpoint has shortened that journal. The two took 92% of a real peer's processor in a return, and its time grew faster than the square of the late edits.

| Option | Widenings, for 16 simulated peers and 57,000 late edits | |
|---|--:|---|
| As it was | 612 | Trims were rationed, but by the view's size, and only after 300 s of credit. |
| Keep the markers until 30 s after the last late edit | 16 | A prototype. A small document in which people type together would never be trimmed. |
| Keep them for a hundred times what the widening cost, and the lag | 16 | Under overload a document of 310 bytes then held 640 kB, where it had kept its multiple. |
| **One account for all views, of a fiftieth of the time, with 5 s of credit. A view keeps its markers only while that is overdrawn** | 48 | Chosen. A rare late edit is trimmed after at once, as before. |
| Widen once in a poll | | Not built. Every reader of a view would have to know that it may be behind. |

A long journal is thinned as it is read, so a second miss can follow while the view holds its markers. It is then built with all that the journal makes, up to a million stretches.
Beyond that each miss still costs a pass.

**The cost.** During a stream of late edits a view can be over its multiple of the text, for two minutes and the lag after the last widening at most.
