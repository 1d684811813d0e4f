# Returns at full size

## The questions

One machine plays neither the target's 1,500 peers nor the bad day's 600 without starving the hubs, and a starved hub decides the result. Small fleets show each cause, but not which is largest at full size.

1. Before the changes: in which functions do a hub, a gateway and a leaf spend their time, in the target's two returns, in the bad day's, and at the peak?
2. After them: do the target and the bad day keep their musts, and what is slowest then?
3. Does the target pass with its hosts split for 30 s at the peak, and two losing power?

The target takes sixteen hosts, of which the eight with a hub have eight cores and the others four. The bad day takes twelve of eight, and the peak four of eight.
