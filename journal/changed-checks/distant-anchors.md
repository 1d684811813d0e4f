# Changed checks: distant anchors

| Check | What changed | Why it is as strict |
|---|---|---|
| `between-neighbours`, in `rigs/promises/src/judge/bounds.rs` | If all the recorded characters to the left of a `moved` insert are deleted, its [possible anchors](../bugs/judge-missed-a-distant-anchor.md) go on to the left in the first text of its author's peer that has it, if it is right behind those characters there, as far as the first that nobody deletes. | The rule is the same, and no longer ends with the record's six characters. The anchor must still have been issued again, be seen to pass, and have nothing older between it and the insert. The new test refuses an insert that passes alone, stands before its anchor or apart from it, or had a nearer one. |

It does accept texts that it refused, so it awaits another reader's verdict.
