# A site can spend past its budget, or while it is silent

- Class: promise
- State: partly mended
- Found by: [the audits](../audits.md), by reading
- Cases: `a_laptop_that_was_off_sends_from_a_paused_site`
- Test: that case, which is expected to fail. None for the power cut or the private address

**Mended.** [A wrong clock](wrong-clock-defeats-the-budget.md), and [laptops that the roster puts at another site](bill-goes-by-the-roster.md), which is also why one that was carried to a silent site found nobody.

**Left**, against L2 and L3. A laptop that was off when a rule was made goes by its old rules until it meets a shipmate. A power cut loses ten minutes' count. A silent site answers an unknown private address.
The simulator's `watch_silence` also still excuses any packet to or from a laptop that has moved.
