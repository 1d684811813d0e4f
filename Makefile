.PHONY: demo check lint fuzz fuzz-decoders test promises promises-short damage damage-short test-drive test-networks test-page api-types fuzz-page bench-page screenshots chromium firefox page toolchain

export PATH := $(PATH):$(HOME)/.cargo/bin
TARGET := $(or $(CARGO_TARGET_DIR),target)

demo: toolchain page
	cargo build --release --locked --bin driftline
	@$(TARGET)/release/driftline demo

# Every download, in target/dist: see docs/install.md. ONLY names some of the targets.
.PHONY: release
release: toolchain page
	packaging/release $(ONLY)

# Tries those under Wine, under qemu and on a bare Debian root, and both kinds of `cargo install`. It needs root.
.PHONY: test-release
test-release:
	rigs/systems/run $(ONLY)

# Runs the named targets side by side, and prints each one's output in one piece.
SIDE_BY_SIDE = $(MAKE) --no-print-directory --output-sync=target --keep-going --jobs=$$(($$(nproc) / 3 + 2))
# Real peers run on scaled clocks, where every wait for a core counts many times over. So all else yields to them.
YIELDING = $(TIMED) nice -n 19
TIMED = $(CURDIR)/rigs/timed $@

.PHONY: lint-rust lint-page lint-python lint-journal
lint: lint-rust lint-page lint-python lint-journal

lint-journal:
	python3 -B rigs/bug_index.py --check

# Clippy has its own folder, so that it need not wait for the build's lock.
lint-rust: toolchain page
	cargo fmt --all --check
	$(YIELDING) cargo clippy --target-dir $(TARGET)/clippy --workspace --all-targets --locked -- -D warnings
	$(YIELDING) cargo clippy --target-dir $(TARGET)/clippy $(SIMULATOR) --all-targets -- -D warnings
	patch --dry-run --force --quiet --fuzz=0 --strip=1 --input=rigs/promises/planted/bugs.patch
	patch --dry-run --force --quiet --fuzz=0 --strip=1 --input=rigs/promises/planted/liar.patch
	patch --dry-run --force --quiet --fuzz=0 --strip=1 --input=rigs/cases/council-liar.patch

lint-page: page
	cd web && npm run --silent check

# Cases and stories are tests, which need no types.
PYTHON := $(TARGET)/python/bin
lint-python: $(PYTHON)/installed
	$(PYTHON)/ruff check --no-cache
	$(PYTHON)/ruff check --show-files | grep -vE '/rigs/(cases|stories)/|/tests/|\.toml$$' | \
		xargs -r -d '\n' $(PYTHON)/mypy --strict --scripts-are-modules --cache-dir $(TARGET)/mypy

$(PYTHON)/installed: rigs/requirements.txt
	@rigs/install-if-missing python3-venv python3 -c 'import ensurepip'
	python3 -m venv $(TARGET)/python && $(PYTHON)/pip install --quiet --disable-pip-version-check -r $< && touch $@

# The simulator alone, which builds without the node and the daemon.
SIMULATOR = --locked -p driftline-lab --no-default-features
SLOW_SIMULATIONS = fuzzer:: rules:: voyages:: priority:: scenarios::

# The protocol's own tests and the quick simulations. It builds neither the node, the daemon nor the page.
.PHONY: quick
quick: toolchain
	cargo test $(SIMULATOR) -p driftline-protocol --lib --test architecture
	cargo test $(SIMULATOR) -p driftline-protocol --test simulated -- $(addprefix --skip ,$(SLOW_SIMULATIONS))

# The quick part of `make test`.
.PHONY: test-quick
check:
	@$(SIDE_BY_SIDE) test-quick lint test-page-units

test-quick: programs
	cargo test --workspace --locked --lib --test architecture
	cargo test --workspace --locked --test simulated -- $(addprefix --skip ,$(SLOW_SIMULATIONS))

SEEDS ?= 200000
fuzz: toolchain
	cargo build --release $(SIMULATOR)
	$(TARGET)/release/driftline-lab fuzz --seeds $(SEEDS) --first $$(od -An -N4 -tu4 /dev/urandom)

# The main scenarios, with each figure beside the last recorded one. Leave the machine to it. WITH=--help says more.
.PHONY: figures
figures: toolchain page
	cargo build --release --locked -p driftline -p driftline-lab
	rigs/figures.py $(TARGET)/release/driftline-lab $(WITH)

# Yjs and Driftline side by side, in eight minutes: see docs/yjs.md. It needs Linux with user namespaces, `ip`, and 12 GB of memory.
.PHONY: yjs
yjs: toolchain page
	cd benches/yjs && npm ci
	cargo build --release --locked -p driftline -p driftline-lab -p driftline-yjs
	unshare --map-root-user --net sh -c 'ip link set lo up && \
		$(TARGET)/release/driftline-yjs $(or $(SCENARIO),benches/yjs/fleet.toml) --reports $(TARGET)/yjs $(WITH)'

# Ten minutes of coverage-guided fuzzing for each group of decoders: see rigs/decoders.
fuzz-decoders: toolchain
	@cargo fuzz --version >/dev/null 2>&1 || cargo install cargo-fuzz --locked
	rigs/decoders/run

.PHONY: programs test-on-peers test-python test-simulated test-processes test-units test-others test-page-units test-page-on-peers
test:
	@$(TIMED) $(SIDE_BY_SIDE) test-on-peers test-simulated costs lint test-page-units

# Scenarios last a fixed time on a scaled clock, so they share the machine only with what spares its disk: see journal/quick-answers.md.
test-on-peers: programs chromium firefox $(PYTHON)/installed
	@$(MAKE) real-overload real-starved-hub real-hosts real-every-fault real-smoke promises-short
	@$(MAKE) test-others test-page-on-peers test-processes test-units test-python damage-short

# Fails if a short simulated scenario costs clearly more than is recorded. WITH=--record records the costs anew.
.PHONY: costs histories
costs: programs
	$(YIELDING) python3 -B rigs/costs.py $(TARGET)/debug/driftline-lab $(WITH)

# Finds a new history for each safety rule whose kept one no longer shows that it is needed.
histories: programs
	RENEW_HISTORIES=1 cargo test --workspace --locked --test simulated rules::

# One build serves every part of `make test`.
programs: toolchain page
	$(TIMED) cargo build --workspace --all-targets --locked

test-simulated: programs
	$(YIELDING) cargo test --workspace --locked --test simulated

test-processes: programs
	@rigs/install-if-missing vim vim --version
	@rigs/install-if-missing logrotate /usr/sbin/logrotate --version
	$(TIMED) cargo test --workspace --locked --test processes --config 'target."cfg(unix)".runner=["$(CURDIR)/rigs/each-alone"]'

test-python: programs $(PYTHON)/installed
	DRIFTLINE=$(TARGET)/debug/driftline PYTHONPATH=clients/python/src $(PYTHON)/python -B -m unittest discover -s clients/python/tests
	python3 -B -m unittest discover -s rigs/judge -t rigs

test-units: programs
	$(YIELDING) cargo test --workspace --locked --no-fail-fast --lib --bins --examples

# Every test program that has no target of its own, so that a new one cannot be left out.
TEST_PROGRAMS = $(basename $(notdir $(patsubst %/main.rs,%,$(wildcard $(foreach in,crates rigs,$(in)/*/tests/*.rs $(in)/*/tests/*/main.rs)))))
test-others: programs
	$(YIELDING) cargo test --workspace --locked --no-fail-fast $(addprefix --test ,$(filter-out simulated processes,$(TEST_PROGRAMS)))
	$(YIELDING) cargo test --workspace --locked --doc

# The check from outside: see rigs/promises/README.md.
promises: toolchain
	cargo build --release --locked -p driftline -p driftline-promises
	$(TARGET)/release/driftline-promises run $(TARGET)/release/driftline --seeds 200 --jobs $$(nproc) \
		--report $(TARGET)/promises.json --keep $(TARGET)/promises
	$(TARGET)/release/driftline-promises run $(TARGET)/release/driftline --folders --seeds 60 --jobs $$(nproc) \
		--report $(TARGET)/promises-with-folders.json --keep $(TARGET)/promises
	rigs/promises/planted/catch

# These seeds begin with an old disk, a crash at each step of a rejoin, and a fault of every peer at once.
promises-short: programs
	$(TIMED) $(TARGET)/debug/driftline-promises run $(TARGET)/debug/driftline --first 1 --seeds 3 --jobs $$(nproc) \
		--seconds 12 --edits 1500 --keep $(TARGET)/promises

# Each story once, from a random seed, against the list of promises: see rigs/promises/README.md.
.PHONY: stories
stories: toolchain
	cargo build --release --locked -p driftline
	DRIFTLINE=$(TARGET)/release/driftline python3 -B rigs/stories/check.py --jobs 8 --keep $(TARGET)/stories

# Upgrades real fleets of the first release under load and kills, and interrupts the conversion of more kept folders than
# `make test` does: see docs/upgrading.md. OLD names a ready program of that release.
FIRST_RELEASE := d614c6e3
OLD ?= $(TARGET)/$(FIRST_RELEASE)/target/release/driftline
.PHONY: upgrade upgrade-fleets kept-folders
upgrade: upgrade-fleets
	EVERY_FORMAT=1 RELEASED=$(abspath $(OLD)) cargo test --workspace --locked --test upgrade -- --include-ignored

upgrade-fleets: programs $(OLD)
	DRIFTLINE=$(TARGET)/debug/driftline RELEASED=$(OLD) python3 -B rigs/stories/check.py --story upgrade --runs $(or $(RUNS),8) \
		--keep $(TARGET)/stories

$(TARGET)/$(FIRST_RELEASE)/target/release/driftline: | toolchain
	mkdir -p $(TARGET)/$(FIRST_RELEASE) && git archive $(FIRST_RELEASE) | tar -x -C $(TARGET)/$(FIRST_RELEASE)
	cd $(TARGET)/$(FIRST_RELEASE) && CARGO_TARGET_DIR=target cargo build --release --locked -p driftline

# Has the present commit make the folders of its format, which every later build must open.
kept-folders: programs chromium
	@rigs/install-if-missing strace strace -V
	DRIFTLINE=$(TARGET)/debug/driftline python3 -B rigs/upgrade/keep.py $$(git rev-parse --short=8 HEAD)
	DRIFTLINE=$(TARGET)/debug/driftline python3 -B rigs/upgrade/keep_conflicts.py $$(git rev-parse --short=8 HEAD)
	DRIFTLINE=$(TARGET)/debug/driftline python3 -B rigs/upgrade/keep_stolen.py $$(git rev-parse --short=8 HEAD)
	DRIFTLINE=$(TARGET)/debug/driftline python3 -B rigs/upgrade/keep_office.py $$(git rev-parse --short=8 HEAD)

# One harm at a time to a ship with 5,000 unsent keystrokes: see rigs/promises/README.md.
damage: toolchain
	cargo build --release --locked -p driftline -p driftline-promises
	$(TARGET)/release/driftline-promises damage $(TARGET)/release/driftline --jobs $$(nproc) --report $(TARGET)/damage.json

damage-short: programs
	$(TIMED) $(TARGET)/debug/driftline-promises damage $(TARGET)/debug/driftline --trials 8 --ships 4 --jobs 4

# Every bug that an audit has reproduced, in about half an hour. It needs what `test-drive` does.
# Those of rigs/cases/open.txt are expected to fail. ONLY names groups or cases, and ONLY=open just those.
.PHONY: cases
cases: toolchain page chromium liar $(PYTHON)/installed
	$(PYTHON)/pip install --quiet --disable-pip-version-check cryptography==48.0.0
	@rigs/install-if-missing poppler-utils pdftotext -v
	@rigs/install-if-missing rsync rsync --version
	@rigs/install-if-missing bindfs test -x /usr/bin/bindfs
	@rigs/install-if-missing exfatprogs test -x /usr/sbin/mkfs.exfat
	@rigs/install-if-missing exfat-fuse test -x /usr/sbin/mount.exfat-fuse
	cargo build --release --locked --workspace
	$$([ $$(id -u) = 0 ] || echo sudo) env DRIFTLINE=$(TARGET)/release/driftline LAB=$(TARGET)/release/driftline-lab \
		LIAR=$(TARGET)/liar/release/driftline $(PYTHON)/python -B rigs/cases/run $(ONLY)

# A peer that lies on request, for the cases of a changed program: LIAR=target/liar/release/driftline rigs/cases/run doors liars
.PHONY: liar
liar: toolchain
	rm -rf $(TARGET)/liar/tree && mkdir -p $(TARGET)/liar/tree
	git ls-files -z | xargs -0 cp --no-dereference --parents --preserve=timestamps -t $(TARGET)/liar/tree
	patch --quiet --fuzz=0 --strip=1 --directory=$(TARGET)/liar/tree <rigs/cases/council-liar.patch
	cd $(TARGET)/liar/tree && CARGO_TARGET_DIR=.. cargo build --release --locked -p driftline

# Real peers on the kernel's ext4, over a drive whose sectors fail. It needs Linux and root, /dev/fuse, losetup and mkfs.ext4.
test-drive: toolchain page
	cargo build --release --locked -p driftline
	$$([ $$(id -u) = 0 ] || echo sudo) env DRIFTLINE=$(TARGET)/release/driftline rigs/cases/run --jobs 3 \
		passing_read_errors passing_read_errors_at_a_start one_unreadable_sector unreadable_end_of_the_parity \
		power_cut_tears_the_header power_cut_tears_the_log doctor_after_a_power_cut newest_log_is_emptied chown_without_birth_times \
		blackout_at_a_station

# Real peers behind the kernel's NAT, in about five minutes: see docs/paths.md. It needs Linux and root, and the
# programs ip, nft, tinyproxy, wg and wireguard-go. ONLY=hour runs the one case that is left out.
test-networks: toolchain
	cargo build --release --locked -p driftline -p driftline-networks
	$$([ $$(id -u) = 0 ] || echo sudo) $(TARGET)/release/driftline-networks $(TARGET)/release/driftline $(ONLY)

test-page: lint-page test-page-units test-page-on-peers

test-page-units: page
	cd web && $(YIELDING) npm test --silent

# In one run, since its workers share out the ports.
test-page-on-peers: programs chromium firefox
	@rigs/install-if-missing nginx-light /usr/sbin/nginx -v
	@rigs/install-if-missing openssl openssl version
	cd web && $(TIMED) npm run --silent test:browser -- --project firefox --project random

# Writes web/src/peer/schema.ts again, after a change to the API's JSON.
api-types: toolchain page
	cargo build --workspace --locked
	cd web && npm run --silent test:browser -- openapi --update

# The page's sync code against real peers, at random: see docs/page-internals.md.
fuzz-page: toolchain page
	cargo build --workspace --locked
	cd web && RUNS=$${RUNS:-2000} FIRST=$${FIRST:-$$(($$(od -An -N3 -tu4 /dev/urandom) * 50))} npm run --silent test:random

bench-page: toolchain page chromium
	cargo build --release --locked -p driftline
	cd web && DRIFTLINE=../target/release/driftline npm run --silent bench

screenshots: toolchain page chromium
	cargo build --workspace --locked
	cd web && npm run --silent screenshots

chromium firefox:
	@web/find-$@ --install >/dev/null

# A scenario on real processes. It spends its minute mostly waiting.
real-%: programs
	$(TIMED) $(TARGET)/debug/driftline-lab run scenarios/$*.toml --mode real

# The flood takes twelve minutes, and is not part of `make test`.
real-overload real-flood: real-%: programs
	DRIFTLINE=$(TARGET)/debug/driftline $(TIMED) $(TARGET)/debug/driftline-lab run scenarios/$*-quick.toml --mode real --program $(CURDIR)/rigs/on-one-core

real-hosts: programs
	$(TIMED) cargo test --workspace --locked --test hosts -- --ignored

# The binary embeds web/dist, so the page is built first.
page: web/dist/index.html

web/dist/index.html: web/node_modules/.package-lock.json $(wildcard web/*.html web/*.ts) $(shell find web/src)
	cd web && npm run --silent build

web/node_modules/.package-lock.json: web/package-lock.json
	@command -v npm >/dev/null || { echo "Install Node.js 20.19 or later, then run make again."; exit 1; }
	cd web && npm ci

toolchain:
	@command -v cargo >/dev/null || { echo "Install Rust 1.95 or later with rustup, then run make again."; exit 1; }
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
