#[global_allocator]
static HEAP: driftline::heap::Counting = driftline::heap::Counting;

fn main() -> std::process::ExitCode {
    driftline::cli::main()
}
