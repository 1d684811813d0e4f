//! Runs the target that `$DECODER` names, and fails any input that makes it panic or fill too much memory.

#![no_main]

use driftline_decoders::{TARGETS, Target};
use driftline_node::heap;
use std::sync::LazyLock;

/// Far more than any input of the fuzzer's sizes has a right to.
const MOST_HEAP_BYTES: usize = 256 << 20;

/// libFuzzer sees allocations only through a sanitizer, which takes a nightly compiler.
#[global_allocator]
static HEAP: heap::Counting = heap::Counting;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    // libFuzzer's hook would end the process even at a panic of redb's, which the node catches.
    drop(std::panic::take_hook());
    let name = std::env::var("DECODER").expect("$DECODER names a target");
    TARGETS.iter().find(|target| target.name == name).expect("$DECODER names a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TARGET.run)(input);
    assert!(heap::peak_bytes() < MOST_HEAP_BYTES, "the heap reached {} bytes", heap::peak_bytes());
});
