# TCP was not tried while UDP worked one way

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `tcp_is_not_tried_while_udp_comes_in`
- Test: `a_member_that_is_heard_but_never_answers_is_named_to_the_transport_until_it_does` in `crates/protocol/tests/network/tree.rs`

**How it showed.** After fifteen minutes a ship had not tried TCP, which would have passed.

**Cause.** The other end's solicitations counted as answers, and only a stalled session marked a connection as one-way.

**Fix.** So does a member that stays out of contact and answers nothing, though it has been sent eight solicitations or offers over 20 s (`network/unanswered.rs`).
Offers count because the end that can dial may be in the better tree, and have no reason to solicit. A caller that seems deaf is solicited in return, which clears one that is not.
Only members are counted, so a removed peer that cannot dial is not looked for by TCP while its UDP comes in.

**Cost.** One more solicitation in 20 s to a caller that keeps asking and does not join.

**Independent reading.** Read for solicitations that echo between two peers that each take the other for deaf. Its case and `make test-networks` were run again. Nothing was found.
