# A revoked laptop of the first release blocked `restore-council`

- Class: hang
- State: partly mended
- Found by: an independent test of the operator's tools
- Test: `a_caller_counts_only_if_it_could_be_a_member` in `crates/node/src/engine/versions.rs`

**How it showed.** Both voters were lost, and the order was refused for as long as that laptop ran (M7).

**Cause.** Callers of the first release show no key. One counted if any member at all might still run that release.

**Fix.** For a restoration it counts only if an absent voter might.

**Left.** A voter that this peer has never talked to since its upgrade might, so the order is still refused then.
