# Two waits of a newcomer had no true reason

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 2579588384, and 266346250 with folders
- Test: `a_host_names_the_inviter_that_has_left_with_its_guests_ticket`, `rigs/lab/histories/newcomer-at-a-silent-site.txt`

**The inviter had gone.** It had made the ticket with no council, vouched for the newcomer, and crashed. The newcomer said to ask its host, which said nothing. The host now names the inviter.

**The site was silent.** The newcomer had a roster that lacked it, and its shipmate had forgotten it in a restart. It said that no member was in reach. It now names the silence, as one with no roster did.
