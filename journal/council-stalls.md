# Three ways in which a council waited with most sites in contact

A fourth, [voters that are starved of processor time](bugs/starved-voter-stalls-a-council-of-two.md), needed no decision.

## Six seats

A swap of voters takes two steps, so a council of five passes through four seats or six. It went through six, which need four votes, and [stalled there](bugs/council-has-six-seats.md).

| Option | Verdict |
|---|---|
| Drop the sixth sooner. | Not built. The newcomer's fence forces an election, so some seconds remain. |
| Change both seats at once, by joint consensus. | Not built. Confirming a voter would have to overlap two councils. |
| Drop first. | Chosen. Four seats need three votes, as five do. |

Four seats outlive one loss, where six outlive two. But a drop deposes nobody unless the leader goes, so the next entry usually follows at once. Smaller councils still add first, since two seats outlive no loss.
A named voter that is away now gives way also when the council is full, or a removal could find no seat for its stand-in.

## Full voters

A peer whose disk others' edits have filled takes no more until there is a new checkpoint. It would hold up its children, so it used to close altogether for some minutes.
That made it a restarted voter each time, and [full voters had to meet by chance](bugs/full-voters-rested-in-turn.md).

| Option | Verdict |
|---|---|
| Refuse all children. | Not built. Members that can dial only that peer could not acknowledge, and it needs their acknowledgements to get its space back. |
| Use the advice by which a crowded relay sends children away. | Not built. Only gateways heed it, and only towards planned parents. |
| End the children's links, rank last as a root, and be the last resort as a parent. | Chosen. |

In the simulator, with each of seven peers full in turn and three seeds, the other six were in sync three minutes later. A member with no other way is out of contact for 45 s in every ten minutes.

**Went:** the visits of 90 s, rests by chance, and meetings by the wall clock. **Came:** `network/aside.rs`, 40 lines, and one flag in an offer.
One rest is left, of two minutes, for a backlog that eats half of the reserve.

**A wrong guess** was that reads would not change. A resting peer had served them from its stand-in. One that stayed up on a copied disk waited without end for edits that it had no room for.
A case on real peers showed that, by taking 404 s. Such a peer now answers as unconfirmed, like any other that cannot catch up.

## The third voter

A and B seat C, and A goes before C is confirmed. B and C are two of three, and [decide nothing](bugs/third-voter-waits-for-the-second.md).

C cannot know that it never had the seat before. Take a second history, in which it was confirmed, A and C agreed on an entry that B never got, and C's disk then went back to the moment of its seating.
C has the same bytes in both, and to go on in the second would fork the ledger. B can tell them apart, since it would have noted C's first fence, but only if its own disk has not gone back too.

| Option | Verdict |
|---|---|
| The leader vouches for the first process that asks. | Built earlier. It forked the ledger. |
| Confirm C before it is seated. | Not built. The old test would pass, since C would have no seat yet when A goes. But the council of two stalls just the same, and the fence, an election and the leader's wait would all come before the seat. So the fleet would depend on both A and B for longer than now. |
| Believe one voter that knows no fence of C. | Not built. It is safe against one old disk, but two running copies of C could each be confirmed, one by A and one by B, and then fork the ledger with no old disk at all. |
| Wait, and say for whom. | Chosen. |

In the simulator any two decide if the third goes five seconds after the seating.
