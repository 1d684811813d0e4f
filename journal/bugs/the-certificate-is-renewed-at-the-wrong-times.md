# A wrong clock destroys the tablets' certificate, and a running peer lets it expire

- Class: promise
- State: open
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py start_with_a_wrong_clock_destroys_the_certificate`, `ordinary.py certificate_expires_while_the_peer_runs`

**How it shows.** After one start with the clock years back, every device must install a new certificate. A peer that runs past day 800 serves an expired one.

**Cause,** by reading. Only a start and `lan on` look at its dates, and `try_to_resume` replaces it whenever the clock is outside them.
