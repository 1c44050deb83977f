# The stages of .ci/run and .ci/extended, their prerequisites and their CPU sets. See docs/internals/testing.md.

SETUP_STAGES := $(patsubst .ci/setup/%,setup-%,$(wildcard .ci/setup/*))
BUILD_STAGES := build-tests build-release build-simulator
COMPUTE_STAGES := lint simulator model-check
TIMED_STAGES := test faults backups upgrade audit operations dashboard python redis etcd grpcurl platforms known-issues demo
EXTENDED_STAGES := further-seeds mutants model-check-mutants store-mutants install timing-known-issues

.PHONY: all extended fetch flush setup-etcd
.PHONY: $(SETUP_STAGES) $(BUILD_STAGES) $(COMPUTE_STAGES) $(TIMED_STAGES) $(EXTENDED_STAGES)
all: $(COMPUTE_STAGES) $(TIMED_STAGES)
extended: $(EXTENDED_STAGES)

# A stage that has no timeouts runs on the remaining CPUs. `$(call run_timed,FIRST-LAST)` keeps those stages off its CPUs.
run_untimed = .ci/stage $@ remaining
run_timed = .ci/stage $@ $(1)

# Builds and installations. Each Cargo build has its own profile or target directory, so none waits for another's lock.
# The longest path is build-simulator and then simulator, so the others have a lower priority.

fetch:
	$(run_untimed) cargo fetch --locked
build-simulator: fetch
	$(run_untimed) cargo build --locked --profile simulation --package epochkv-simulator --bin epochkv-simulator
build-tests: fetch
	$(run_untimed) nice sh -c 'cargo test --locked --workspace --no-run && cargo test --locked --workspace --test upgrade --no-run'
# This also writes target/release/epochkv.
build-release: fetch
	$(run_untimed) nice cargo test --locked --release --package epochkv --test fault_suite --no-run
$(SETUP_STAGES): setup-%:
	$(run_untimed) nice .ci/setup/$*
setup-etcd:
	$(run_untimed) scripts/download-etcd
setup-upgrade setup-install setup-mutants: fetch
# Both write clients/python/src/epochkv/v1.
setup-known-issues: setup-python

# In a whole run, timed stages start once the large builds and the installations are on disk, so they have its bandwidth.
flush: build-tests build-release lint setup-etcd $(filter-out setup-install setup-mutants,$(SETUP_STAGES))
	$(run_untimed) sync --file-system target
ifneq ($(filter all,$(MAKECMDGOALS)),)
$(TIMED_STAGES): flush
endif

# Stages without timeouts.

lint model-check: fetch
lint: setup-lint
simulator further-seeds: build-simulator
mutants model-check-mutants store-mutants: setup-mutants
lint:
	$(run_untimed) nice .ci/suites/$@
# No stage waits for these, so they have the lowest priority.
simulator model-check mutants model-check-mutants store-mutants:
	$(run_untimed) nice -n 19 .ci/suites/$@
# These continue the default family's seeds of `simulator`, which would take seven more minutes with them.
further-seeds:
	$(run_untimed) nice -n 19 target/simulation/epochkv-simulator --seeds 6000..20000 --threads $(CI_CPU_COUNT)

# Timed stages. Each CPU set has at least twice the CPUs that its stages use on average.

test backups upgrade: build-tests
$(filter-out test backups upgrade,$(TIMED_STAGES)): build-release
backups upgrade audit dashboard python redis etcd grpcurl platforms known-issues install: %: setup-%

# The process tests saturate the disk with syncs: beside them, the median write of `operations` took 40 times as long.
# So the other suites start after `faults`, which outlasts the process tests of `test`. These rules only order stages.
filter_selected = $(if $(filter all,$(MAKECMDGOALS)),$(1),$(filter $(MAKECMDGOALS),$(1)))
$(filter-out test faults,$(TIMED_STAGES)): $(call filter_selected,faults)
upgrade: $(call filter_selected,operations demo)
platforms: $(call filter_selected,demo)

test:
	$(call run_timed,24-31) cargo test --workspace --locked --no-fail-fast
faults: setup-chrony
	$(call run_timed,12-23) .ci/suites/$@
audit:
	$(call run_timed,20-23) .ci/suites/$@
operations upgrade:
	$(call run_timed,16-19) .ci/suites/$@
backups dashboard:
	$(call run_timed,13-15) .ci/suites/$@
python redis etcd grpcurl:
	$(call run_timed,10-12) .ci/suites/$@
known-issues:
	$(call run_timed,10-12) .ci/suites/$@ -k test_quick_ --numprocesses 0
demo platforms:
	$(call run_timed,8-9) .ci/suites/$@

install:
	$(call run_timed,18-19) .ci/suites/$@
# setup-install writes target/release/epochkv.
timing-known-issues: setup-install setup-known-issues setup-upgrade
	$(call run_timed,20-31) .ci/suites/known-issues -k 'not test_quick_'
