# A forged ledger at the last index left no room to restore the council, so the liar could never be revoked

- Class: security
- State: mended
- Found by: reading, while epochs were being signed
- Cases: none
- Test: `however_far_a_forged_ledger_jumps_an_operator_can_restore_the_council`, `a_restoration_is_not_taken_twice`

**How it showed.** In a test, a peer took a ledger just short of the last term or index. A restoration from there passed the limit, and every other peer refused it as malformed.

**Cause.** One fixed limit held for all ledgers, and a liar could use it up.

**Fix.** A neighbour's ledger must stay within a lower limit, which each restoration raises. Only an operator can sign one, and it counts once.

**Cost.** No bytes. A council must be restored after four billion entries, or 16 million starts of its voters, which is half as many as before.
A liar can still jump to the limit. The voters then go on alone, and nobody takes their ledger until an operator restores the council, off the network. That forks any voter that has read further.

**Independent attack**, at 31db95fe. By reading only, for an honest restoration that is refused or a signed one that counts twice. Found nothing.
