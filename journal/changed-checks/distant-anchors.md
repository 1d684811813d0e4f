# Changed checks: distant anchors

| Check | What changed | Why it is as strict |
|---|---|---|
| `between-neighbours`, in `rigs/promises/src/judge/bounds.rs` | If all the recorded characters to the left of a `moved` insert are deleted, its [possible anchors](../bugs/judge-missed-a-distant-anchor.md) go on to the left in the first text of its author's peer that has it, if it is right behind those characters there, as far as the first that nobody deletes. | The rule is the same, and no longer ends with the record's six characters. The anchor must still have been issued again, be seen to pass, and have nothing older between it and the insert. The new test refuses an insert that passes alone, stands before its anchor or apart from it, or had a nearer one. |

It does accept texts that it refused.

**Verdict of a reader who did not write it: accepted**, from the code and its test, which were not run again. The old judge was wrong. A moved insert is promised the nearest place left, which the protocol puts behind the nearest live character
on its left, however far. Six is only what a client records.

The new one is as strict as the record allows. It looks further only for a `moved` insert with no kept character among the six, only in its author's text with those six still right before it, and never past a kept character.
No bound on the left is eased, since such an insert has none. On the right it still takes an anchor that was issued again and is seen to pass. As before, it cannot tell which of several deleted characters the carrier had as live, so it allows each.
The test does not cover a kept character beyond the six, nor a first text in which the six no longer stand before the insert.
