# A quiet second passed for silence

`assert_falls_silent` in `crates/daemon/tests/processes/bill.rs` took one real second without a packet for the start of a silence. A stalled peer's last packet then failed it.
It now first waits until each laptop says that it is silent, and the hub that it has lost them. What it demands afterwards is unchanged: no byte in four seconds.

The test of the budget there took a count while the paste could still be crossing, and failed once on a starved machine. It now waits until both laptops show the paste and agree on the count.
