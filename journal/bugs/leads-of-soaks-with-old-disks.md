# Some soaks of up to 23 peers showed oddities that were not traced

- Class: promise
- State: open
- Found by: an independent test of the core
- Test: none. They are sightings with no known trigger, and were not tried again

Twenty soaks with 977 faults lost none of 310,393 saved edits. They left these leads.

- Once, at rest, all peers listed 201 conflicts, but not with the same ids. Twelve later runs did not repeat that.
- Under overload, on a crowded machine, a quiet user's save took 8.6 s.
- A crew that was the fleet's majority restarted at sea. Twenty minutes after its return its ship of 64 kbit/s was still the root, above two fast sites, and its `catch_up` was null while it was behind.
- Twice `fresh` was false on a peer whose status showed no wait.
