# Entry points. Each installs its missing Debian packages (packaging/packages.txt) and says so.
#   make build        build/bin/syntick and build/bin/syntick-lab
#   make build-dpdk   those and build/bin/syntick-dpdk
#   make demo         a fleet under a SYN flood, over UDP tunnels; needs no root
#   make demo-linux   the same with unmodified Linux servers in network namespaces; needs root
#   make demo-dpdk    the main job on one DPDK filter over memif, scaled to this machine; needs root
#   make test         unit tests, then tests on real processes
#   make test-slow    the long tests and the further rows of each matrix, which `make test` leaves out
#   make test-drivers the filter and the server on real drivers, in emulated guests; needs root
#   make fuzz         each libFuzzer target for FUZZ_SECONDS
#   make lint         clang-format, clang-tidy, flake8 and mypy
#   make package      Debian packages in dist/; DEB_BUILD_PROFILES=pkg.syntick.nodpdk leaves syntick-dpdk out
#   make package-trixie, make package-bookworm
#                     the same in dist/SUITE, built in a new system of that release; needs root

BUILD_DIRECTORY ?= build
JOBS ?= $(shell nproc)
CMAKE_OPTIONS ?=
PYTEST_OPTIONS ?=
FUZZ_SECONDS ?= 60

PYTHON := /usr/bin/python3
INSTALL_PACKAGES := packaging/install-packages
CONFIGURE := cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
COMPILE := cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
# Most tests on real processes wait on timers. A scenario keeps one to two cores busy, and a guest up to three.
TEST_JOBS ?= $(shell expr $(JOBS) / 2 + 5)
LONG_TEST_JOBS ?= $(shell expr $(JOBS) / 2 \| 1)
GUEST_JOBS ?= $(shell expr \( $(JOBS) \* 2 + 4 \) / 5)
TEST_BUILD_TARGET := all
TEST_MARKERS ?= not slow
SLOW_MARKERS := slow and not drivers and not exclusive
# loadgroup hands out the tests one at a time, so that no worker queues all of the long ones.
PYTEST := $(PYTHON) -m pytest --dist loadgroup --durations 10 $(PYTEST_OPTIONS)

export SYNTICK_BIN_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/bin

.PHONY: build build-dpdk demo demo-linux demo-dpdk build-benchmark build-tests build-previous test test-unit test-processes test-slow
.PHONY: test-unit-simulation test-unit-components
.PHONY: test-forgery test-simulation test-linux test-system test-exclusive test-audit
.PHONY: guest-images test-drivers fuzz lint package package-bookworm package-trixie clean
.NOTPARALLEL:

build:
	@$(INSTALL_PACKAGES) build
	@test -f $(BUILD_DIRECTORY)/build.ninja || $(CONFIGURE) -DBUILD_TESTING=OFF
	$(COMPILE) --target syntick syntick-lab

build-dpdk:
	@$(INSTALL_PACKAGES) build dpdk
	@$(CONFIGURE) $(if $(wildcard $(BUILD_DIRECTORY)/build.ninja),,-DBUILD_TESTING=OFF)
	$(COMPILE) --target syntick syntick-lab syntick-dpdk

demo: build
	@$(INSTALL_PACKAGES) demo
	lab/demo

demo-linux: build
	@$(INSTALL_PACKAGES) demo demo-linux
	lab/linux/demo

demo-dpdk: build-dpdk
	@$(INSTALL_PACKAGES) demo demo-linux
	lab/demo-dpdk

# Called by bench/run. A benchmark that is a script measures the product's binaries.
build-benchmark:
	@$(INSTALL_PACKAGES) build $(filter bench-veth bench-server,bench-$(BENCHMARK)) $(filter dpdk,$(BENCHMARK))
	@test -f $(BUILD_DIRECTORY)/build.ninja || $(CONFIGURE) -DBUILD_TESTING=OFF
	$(COMPILE) --target $(if $(wildcard bench/$(BENCHMARK)/run),syntick syntick-lab) \
	  $(if $(wildcard bench/$(BENCHMARK)/CMakeLists.txt),bench-$(BENCHMARK))

build-tests:
	@$(INSTALL_PACKAGES) build dpdk demo demo-linux test
	@$(CONFIGURE) -DBUILD_TESTING=ON
	$(COMPILE) --target $(TEST_BUILD_TARGET)

# The upgrade tests would otherwise compile it beside tests that run in real time.
build-previous:
	@$(INSTALL_PACKAGES) build test
	PYTHONPATH=lab:tests $(PYTHON) -c 'from support import release; release.get_released_syntick()'

test: TEST_BUILD_TARGET := test-programs
test: test-unit test-processes

test-unit: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure --no-tests=error $(CTEST_FILTER)

# The two parts of test-unit. Only the second has tests that run in real time.
test-unit-simulation: CTEST_FILTER := --tests-regex '^simulation_'
test-unit-components: CTEST_FILTER := --exclude-regex '^simulation_'
test-unit-simulation test-unit-components: test-unit

test-processes: build-tests
	$(PYTEST) --numprocesses $(TEST_JOBS) -m '($(TEST_MARKERS)) and not (drivers or exclusive or real_time)'
	$(PYTEST) --numprocesses $(LONG_TEST_JOBS) -m '($(TEST_MARKERS)) and real_time'

test-slow: test-forgery test-simulation test-linux test-system test-exclusive test-audit

test-forgery: build-tests
	$(BUILD_DIRECTORY)/tests/bin/forgery_test

test-simulation: build-tests
	$(BUILD_DIRECTORY)/tests/bin/simulation_test --gtest_filter='Seeds/*'

test-linux: build-tests build-previous
	$(PYTEST) --numprocesses $(shell expr $(JOBS) \* 3 / 2) --maxprocesses 12 \
	  -m '$(SLOW_MARKERS) and not real_time' tests/linux

test-system: build-tests build-previous
	$(PYTEST) --numprocesses $(LONG_TEST_JOBS) -m '$(SLOW_MARKERS) and (real_time or not linux)' --ignore tests/audit

test-exclusive: build-tests
	$(PYTEST) --numprocesses 1 -m 'exclusive and not drivers'

# A run is invalid unless its flood and its clients have idle cores. test_promises.py has the largest flood, and
# shares no core with the others.
test-audit: build-tests build-previous
	$(PYTEST) --numprocesses 2 -rA tests/audit/test_promises.py
	$(PYTEST) --numprocesses $(shell expr $(JOBS) / 2 + 1) --maxprocesses 8 -rA -m slow tests/audit \
	  --ignore tests/audit/test_promises.py

# Downloads QEMU and the kernels once, into $SYNTICK_GUEST_CACHE or .cache/guests.
guest-images:
	@$(INSTALL_PACKAGES) test
	PYTHONPATH=lab:tests $(PYTHON) -c 'from drivers import images; list(map(images.build_initramfs, images.KERNELS))'

# CI=true fails on a skip.
test-drivers: build-tests build-previous guest-images package-trixie
	CI=true $(PYTEST) --numprocesses $(GUEST_JOBS) --tb=short tests/drivers

fuzz:
	@$(INSTALL_PACKAGES) build test sanitize
	@$(CONFIGURE) -B $(BUILD_DIRECTORY)-fuzz -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DSYNTICK_SANITIZERS=fuzzer-no-link,address,undefined
	cmake --build $(BUILD_DIRECTORY)-fuzz --parallel $(JOBS) --target fuzzers
	tests/fuzz/run $(BUILD_DIRECTORY)-fuzz $(FUZZ_SECONDS)

lint:
	@$(INSTALL_PACKAGES) build dpdk demo test lint
	@$(CONFIGURE) -B $(BUILD_DIRECTORY)-lint --fresh -DCMAKE_CXX_COMPILER=clang++-19 -DSYNTICK_UNITY_BUILD=OFF
	.ci/lint $(BUILD_DIRECTORY)-lint $(JOBS)

package:
	@$(INSTALL_PACKAGES) build package $(if $(filter pkg.syntick.nodpdk,$(DEB_BUILD_PROFILES)),,dpdk)
	packaging/build-packages

package-bookworm package-trixie: package-%:
	@$(INSTALL_PACKAGES) package-suite
	packaging/build-packages-for $*

clean:
	rm -rf $(BUILD_DIRECTORY) $(addprefix $(BUILD_DIRECTORY)-,address thread fuzz lint) dist
