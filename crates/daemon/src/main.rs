//! The `driftline` program. It counts its heap, for `status` and the metrics.

#[global_allocator]
static HEAP: driftline_node::heap::Counting = driftline_node::heap::Counting;

fn main() -> std::process::ExitCode {
    driftline::cli::main()
}
