.PHONY: test toolchain

export PATH := $(PATH):$(HOME)/.cargo/bin

test: toolchain
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo test --workspace --locked

toolchain:
	@command -v cargo >/dev/null || { echo "Install Rust 1.95 or later with rustup, then run make again."; exit 1; }
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
