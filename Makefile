# Entry points; CMake does the building. Each target first installs the Debian packages that it lacks.

# One job per core, and at most one per 1.5 GiB of available memory.
JOBS ?= $(shell awk -v cores="$$(nproc)" \
  '/^MemAvailable:/ { jobs = int($$2 / 1572864); print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
JOBS := $(JOBS)

SCENARIO_DIRECTORY ?= ../shared/scenarios
PROGRAMS = stackbond-server stackbond-gateway stackbond-agent stackbond-ledger stackbondctl stackbond-lab
SOURCES = $(shell find src lab tests bench -name '*.cpp' -o -name '*.h')
PYTHON_SOURCES = $(wildcard bench/*.py tests/*/*.py) bench/scale_runs
SUDO = $(shell [ "$$(id -u)" = 0 ] || command -v sudo)
CONFIGURE = cmake -S . -G Ninja --log-level=WARNING -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld
CTEST = ctest --output-on-failure --no-tests=error --timeout 900
SANITIZER_FLAGS = -O1 -g1 -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS
# The CTest labels of the tests that run real processes against real timeouts. They run one at a time.
SERIAL_LABELS = etcd|end_to_end
# The labels that the sanitizer build leaves out.
UNSANITIZED_LABELS = end_to_end|model

.PHONY: build demo bench test lint format test-release test-sanitized configure-release clean
.NOTPARALLEL:

build: configure-release
	cmake --build build/release --parallel $(JOBS) --target $(PROGRAMS)

demo: build
	tools/install_packages.sh demo
	$(SUDO) build/release/bin/stackbond-lab demo

# The figures of docs/bonding.md: first in virtual time, then with real processes. It takes about an hour.
bench: build
	tools/install_packages.sh demo bench
	cmake --build build/release --parallel $(JOBS) --target link_bench
	for experiment in sites random open-loop black-hole calls; do build/release/bench/link_bench $$experiment || exit; done
	$(SUDO) bench/bonding.py
	$(SUDO) bench/efficiency.py $(SCENARIO_DIRECTORY)/efficiency.toml

test: lint test-sanitized test-release

lint: configure-release
	tools/install_packages.sh lint
	@echo clang-format --dry-run --Werror; clang-format --dry-run --Werror $(SOURCES)
	tools/check_includes.sh
	shellcheck .ci/run tools/*.sh model/*.sh
	/usr/bin/python3 -m flake8 --max-line-length 120 $(PYTHON_SOURCES)
	/usr/bin/python3 -m mypy --strict --ignore-missing-imports --scripts-are-modules --cache-dir build/mypy $(PYTHON_SOURCES)
	cmake --build build/release --parallel $(JOBS) --target generated_headers
	@echo clang-tidy; printf '%s\n' $(filter %.cpp,$(SOURCES)) | xargs -P $(JOBS) -n 1 tools/run_clang_tidy.sh

format:
	tools/install_packages.sh lint
	@clang-format -i $(SOURCES)

test-release: configure-release
	tools/install_packages.sh demo test
	cmake --build build/release --parallel $(JOBS)
	$(CTEST) --test-dir build/release --label-exclude '$(SERIAL_LABELS)' --parallel $(JOBS)
	$(CTEST) --test-dir build/release --label-regex '$(SERIAL_LABELS)'

# Encrypts with OpenSSL, so that both AEAD implementations are tested.
test-sanitized:
	tools/install_packages.sh build demo test
	$(CONFIGURE) -B build/sanitized -DCMAKE_CXX_FLAGS='$(SANITIZER_FLAGS)' -DSTACKBOND_USE_IPSEC_MB=OFF
	cmake --build build/sanitized --parallel $(JOBS)
	$(CTEST) --test-dir build/sanitized --label-exclude '$(SERIAL_LABELS)|$(UNSANITIZED_LABELS)' --parallel $(JOBS)
	$(CTEST) --test-dir build/sanitized --label-regex '$(SERIAL_LABELS)' --label-exclude '$(UNSANITIZED_LABELS)'

configure-release:
	tools/install_packages.sh build
	$(CONFIGURE) -B build/release -DCMAKE_BUILD_TYPE=Release

clean:
	rm -rf build
