# Entry points; CMake does the building. Each target first installs the Debian packages that it lacks.

# One job per core, and at most one per 1.5 GiB of available memory.
select_minimum = $(shell echo $$(($(1) < $(2) ? $(1) : $(2))))
MEMORY_JOBS := $(shell awk '/^MemAvailable:/ { jobs = int($$2 / 1572864); print (jobs < 1 ? 1 : jobs) }' /proc/meminfo)
JOBS ?= $(call select_minimum,$(shell nproc),$(MEMORY_JOBS))
JOBS := $(JOBS)
# Tests that run real processes against real timeouts get 6 cores each, and never run beside a compiler.
REAL_TIME_JOBS ?= $(shell echo $$(($(JOBS) < 12 ? 1 : $(JOBS) / 6)))
# On a large machine the four stages that compile for `make test` overlap. clang-tidy and the earlier releases run under
# `nice`, so they use the cores that the two builds' last slow files leave idle. The sanitizer tests end last, and get every core.
SANITIZED_TEST_JOBS ?= $(JOBS)
STAGE_JOBS = $(call select_minimum,$(JOBS) / 2,($(MEMORY_JOBS) + 2) / 3)
STAGE_OPTIONS = $(shell [ $(JOBS) -lt 16 ] || echo --jobs=4 --output-sync=line JOBS=$(STAGE_JOBS) SANITIZED_TEST_JOBS=$(JOBS))
PREFIX ?= /usr/local

SCENARIO_DIRECTORY ?= ../shared/scenarios
PROGRAMS = stackbond-server stackbond-gateway stackbond-agent stackbond-ledger stackbond-radius stackbondctl stackbond-lab
SOURCES = $(shell find src lab tests bench -name '*.cpp' -o -name '*.h' -o -name '*.c')
PYTHON_SOURCES = $(wildcard bench/*.py tests/*/*.py tests/faults/*/*.py) bench/scale_runs
TYPED_PYTHON_SOURCES = $(filter-out tests/faults/%,$(PYTHON_SOURCES)) $(addprefix tests/faults/fixture/,lab.py runner.py system.py)
SHELL_SOURCES = .ci/run $(wildcard tools/*.sh model/*.sh packaging/*.sh packaging/debian/*.in packaging/openwrt/* tests/*/*.sh)
SUDO = $(shell [ "$$(id -u)" = 0 ] || command -v sudo)
CONFIGURE = cmake -S . -G Ninja --log-level=WARNING -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld -DSTACKBOND_PRECOMPILE_HEADERS=ON
CONFIGURE_AGENT = cmake -S . -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release -DSTACKBOND_AGENT_ONLY=ON
CTEST = ctest --output-on-failure --no-tests=error --timeout 900
SANITIZER_FLAGS = -O1 -g1 -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS
# The CTest labels of the tests that run real processes against real timeouts.
REAL_TIME_LABELS = etcd|end_to_end
# The labels that the sanitizer build leaves out.
UNSANITIZED_LABELS = end_to_end|faults|model|packaging
# The tests that read ../shared. Only `make test-shared-files` runs them.
SHARED_FILE_TESTS = Noise.MatchesPublishedVector|Scenario.LoadsTheSharedFiles
# The test programs of `make test-threads`.
THREADED_TESTS = net core_port daemons deployment etcd monitoring end_to_end
STATIC_ARCHITECTURES = amd64 arm64 armhf

# Usage: $(call create_packages,BUILD_DIRECTORY)
create_packages = cpack --config $(1)/CPackConfig.cmake -B $(1)/packages && mkdir -p build/packages && \
  cp $(1)/packages/*.deb build/packages/

.PHONY: build install package agent agent-arm64 agent-static demo bench test lint format test-release test-sanitized test-threads \
  test-arm64 fuzz check-release check-sanitized check-release-real-time check-sanitized-real-time configure-release \
  configure-arm64 test-shared-files test-long test-virtual-machines earlier-releases clean

build: configure-release
	cmake --build build/release --parallel $(JOBS) --target $(PROGRAMS)

install: configure-release
	cmake --build build/release --parallel $(JOBS) --target installed_files
	$(SUDO) cmake --install build/release --prefix $(PREFIX)

package: configure-release
	tools/install_packages.sh package
	cmake --build build/release --parallel $(JOBS) --target installed_files
	$(call create_packages,build/release)

agent:
	tools/install_packages.sh agent
	$(CONFIGURE_AGENT) -B build/agent -DBUILD_TESTING=OFF
	cmake --build build/agent --parallel $(JOBS)

agent-arm64: configure-arm64
	cmake --build build/arm64 --parallel $(JOBS) --target installed_files
	$(call create_packages,build/arm64)

agent-static: $(STATIC_ARCHITECTURES:%=agent-static-%)

agent-static-%:
	tools/install_packages.sh agent cross
	tools/create_sysroot.sh $* sysroot build/sysroot-$*
	$(CONFIGURE_AGENT) -B build/static-$* --toolchain cmake/cross.cmake -DSTACKBOND_ARCHITECTURE=$* -DSTACKBOND_STATIC=ON \
	  -DSTACKBOND_UNITY_BUILD=all
	cmake --build build/static-$* --parallel $(JOBS) --target static_archive
	mkdir -p build/packages && cp build/static-$*/stackbond-agent-$*.tar.gz build/packages/

demo: build
	tools/install_packages.sh demo
	$(SUDO) build/release/bin/stackbond-lab demo

# The figures of docs/bonding.md: first in virtual time, then with real processes. It takes about four hours on 8 cores.
bench: build
	tools/install_packages.sh demo bench
	cmake --build build/release --parallel $(JOBS) --target link_bench multilink_tests simulator_tests
	for experiment in sites unusual random 'random --bbr' open-loop black-hole calls transfers metered; do \
	  build/release/bench/link_bench $$experiment || exit; done
	STACKBOND_FULL_SIZE=1 $(CTEST) --test-dir build/release --label-regex 'multilink|simulator' -R FieldReportTest --parallel $(JOBS)
	$(SUDO) bench/bonding.py
	$(SUDO) bench/agent_cost.py
	-$(SUDO) bench/matrix.py
	$(SUDO) bench/efficiency.py $(SCENARIO_DIRECTORY)/efficiency.toml --further-scenarios $(SCENARIO_DIRECTORY)/efficiency_mtu_1500.toml
	-$(SUDO) bench/overload.py
	$(SUDO) bench/growth.py
	$(SUDO) bench/stalls.py $(SCENARIO_DIRECTORY)/overload_calls.toml
	$(SUDO) bench/data_paths.py $(SCENARIO_DIRECTORY)/efficiency.toml

test:
	tools/install_packages.sh agent build demo lint package releases test
	$(MAKE) $(STAGE_OPTIONS) check-sanitized check-release lint earlier-releases
	$(MAKE) check-sanitized-real-time
	$(MAKE) check-release-real-time

# clang-tidy needs compile commands without precompiled headers, so it has a build directory of its own.
lint:
	tools/install_packages.sh agent build lint
	@echo clang-format --dry-run --Werror; clang-format --dry-run --Werror $(SOURCES)
	tools/check_includes.sh
	shellcheck $(SHELL_SOURCES)
	/usr/bin/python3 -m flake8 --max-line-length 120 $(PYTHON_SOURCES)
	/usr/bin/python3 -m mypy --strict --ignore-missing-imports --scripts-are-modules --cache-dir build/mypy $(TYPED_PYTHON_SOURCES)
	$(CONFIGURE) -B build/lint -DCMAKE_BUILD_TYPE=Release -DSTACKBOND_PRECOMPILE_HEADERS=OFF -DSTACKBOND_UNITY_BUILD=all
	cmake --build build/lint --target generated_headers
	@echo clang-tidy; nice tools/run_clang_tidy.sh build/lint $(JOBS) $(filter %.cpp,$(SOURCES))

format:
	tools/install_packages.sh lint
	@clang-format -i $(SOURCES)

test-release: check-release earlier-releases
	$(MAKE) check-release-real-time

test-sanitized: check-sanitized
	$(MAKE) check-sanitized-real-time

# The tests that `make test` leaves out.
test-long: build earlier-releases
	tools/install_packages.sh demo package test
	$(CTEST) --test-dir build/release --label-regex '^long_faults' --parallel $(JOBS)

check-release: configure-release
	tools/install_packages.sh demo package test
	cmake --build build/release --parallel $(JOBS)
	$(CTEST) --test-dir build/release --label-exclude '$(REAL_TIME_LABELS)|faults' --parallel $(JOBS) \
	  --exclude-regex '$(SHARED_FILE_TESTS)'

# Encrypts with OpenSSL, so that both AEAD implementations are tested.
check-sanitized:
	tools/install_packages.sh agent build demo test
	$(CONFIGURE) -B build/sanitized -DCMAKE_CXX_FLAGS='$(SANITIZER_FLAGS)' -DSTACKBOND_USE_IPSEC_MB=OFF \
	  -DSTACKBOND_UNITY_BUILD=all -DSTACKBOND_EXCLUDED_TESTS='end_to_end|installation'
	cmake --build build/sanitized --parallel $(JOBS)
	$(CTEST) --test-dir build/sanitized --label-exclude '$(REAL_TIME_LABELS)|$(UNSANITIZED_LABELS)' --parallel $(SANITIZED_TEST_JOBS) \
	  --exclude-regex '$(SHARED_FILE_TESTS)'

# The programs that the compatibility tests run beside this build's. They come from the repository's history.
earlier-releases:
	tools/install_packages.sh agent build releases
	for commit in eae0d1e 82f11e3b; do nice tools/build_release.sh $$commit all build/releases/$$commit $(JOBS) || exit; done
	for commit in 15c68c6 91e54e1; do nice tools/build_release.sh $$commit agent build/releases/$$commit $(JOBS) || exit; done

# check-release has built the packages that the installation tests use.
check-release-real-time:
	$(CTEST) --test-dir build/release --label-regex '$(REAL_TIME_LABELS)' --parallel $(REAL_TIME_JOBS) --fixture-exclude-setup packages
	$(CTEST) --test-dir build/release --label-regex '^faults' --parallel $(JOBS)

check-sanitized-real-time:
	$(CTEST) --test-dir build/sanitized --label-regex '$(REAL_TIME_LABELS)' --label-exclude '$(UNSANITIZED_LABELS)' --parallel $(REAL_TIME_JOBS)

# Uses the builds of `make test`.
test-shared-files:
	for name in release sanitized; do $(CTEST) --test-dir build/$$name --tests-regex '$(SHARED_FILE_TESTS)' || exit; done

test-threads:
	tools/install_packages.sh agent build demo test
	$(CONFIGURE) -B build/threads -DCMAKE_CXX_FLAGS='-O1 -g1 -fsanitize=thread -Wno-tsan'
	cmake --build build/threads --parallel $(JOBS) --target $(THREADED_TESTS:=_tests)
	tools/run_thread_tests.sh build/threads $(REAL_TIME_JOBS) $(THREADED_TESTS)

# Runs each fuzz target with coverage feedback for FUZZ_SECONDS; TARGETS selects some. The corpora stay in build/fuzz/runs.
FUZZ_SECONDS ?= 600
fuzz:
	tools/install_packages.sh agent build test
	CC=clang CXX=clang++ $(CONFIGURE) -B build/fuzz -DSTACKBOND_USE_IPSEC_MB=OFF -DSTACKBOND_PRECOMPILE_HEADERS=OFF \
	  -DCMAKE_CXX_FLAGS='$(SANITIZER_FLAGS) -fsanitize=fuzzer-no-link -w'
	cmake --build build/fuzz --parallel $(JOBS) --target fuzzer
	tools/fuzz.sh build/fuzz/tests/bin/fuzzer build/fuzz/runs $(JOBS) -max_total_time=$(FUZZ_SECONDS)

test-arm64: configure-arm64
	cmake --build build/arm64 --parallel $(JOBS)
	$(CTEST) --test-dir build/arm64 --parallel $(JOBS)

test-virtual-machines: package agent-static
	tools/install_packages.sh demo test virtual-machines
	for name in $(STATIC_ARCHITECTURES); do tools/create_sysroot.sh $$name guest build/guest-$$name && \
	  cmake --build build/static-$$name --parallel $(JOBS) && $(CTEST) --test-dir build/static-$$name --parallel $(JOBS) || exit; done
	$(SUDO) tests/installation/debian_kernel_devices.sh build/guest-amd64
	cmake --build build/release --parallel $(JOBS) --target geneve_device_tests net_bpf_tests
	$(SUDO) env STACKBOND_PACKAGE_DIRECTORY=build/packages STACKBOND_TEST_DIRECTORY=build/release/tests/bin \
	  /usr/bin/python3 -B tests/installation/virtual_machine_test.py

configure-release:
	tools/install_packages.sh agent build
	$(CONFIGURE) -B build/release -DCMAKE_BUILD_TYPE=Release -DSTACKBOND_UNITY_BUILD=tests -DSTACKBOND_OPTIMIZE_AT_LINK_TIME=ON

configure-arm64:
	tools/install_packages.sh agent cross package
	tools/create_sysroot.sh arm64 sysroot build/sysroot-arm64
	$(CONFIGURE_AGENT) -B build/arm64 --toolchain cmake/cross.cmake -DSTACKBOND_ARCHITECTURE=arm64

clean:
	rm -rf build
