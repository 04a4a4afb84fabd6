# Each target first installs the Debian packages that it needs and that are missing (tools/packages.txt).
#
#   make            build/bin/hover and build/bin/hover-lab
#   make demo       a small fleet that keeps real connections through a deploy and a crash (runs it by sudo)
#   make package    build/windhover_VERSION_ARCH.deb
#   make test       unit tests, the simulation, `make kernels` and the short system tests: five minutes on 32 cores
#   make test-all   those and all the long ones
#   make lint       layout, licence marks, formatting, clang-tidy, flake8, mypy and shellcheck
#   make sanitize   unit tests, the simulation and the fuzzers under ASan and UBSan
#   make kernels    loads the BPF programs on Debian's own kernels, under emulation
#   make format     rewrites the C++ as `make lint` wants it
#
# `make test-all ALSO='lint sanitize'` puts those checks in the tests' own queue. PYTEST_ADDOPTS passes options.

# One compiler a core, as far as there is 1.5 GiB for each.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { fit = int($$2 / 1500000) + 1; print fit < cores ? fit : cores }' /proc/meminfo)

PYTHON := /usr/bin/python3
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)
CHECKS := lint sanitize kernels
TESTS := $(PYTHON) tests/runner --timeline build/timeline.txt tests \
  -o 'python_files=test_*.py $(patsubst %,tests/checks/%.py,kernels $(ALSO))'

.PHONY: all demo package test test-all $(CHECKS) format clean
.PHONY: root recent-kernel configure last-release sanitized-programs prepare-test $(CHECKS:%=prepare-%)
.NOTPARALLEL:

all: configure
	cmake --build build -j $(JOBS) --target hover hover-lab

demo: recent-kernel all
	$(AS_ROOT) build/bin/hover-lab demo

package: configure
	@tools/install-packages package
	cmake --build build -j $(JOBS) --target hover
	cd build && cpack

test: prepare-test $(ALSO:%=prepare-%)
	$(TESTS) --quick

test-all: prepare-test last-release $(ALSO:%=prepare-%)
	$(TESTS)

$(CHECKS): %: prepare-%
	$(PYTHON) tests/runner tests/checks/$@.py

prepare-test: recent-kernel root configure
	@tools/install-packages test package kernels
	cmake --build build -j $(JOBS)

last-release:
	@tools/build_release.sh 0.6.1 > build/release.log 2>&1 || ! cat build/release.log

prepare-lint:
	@tools/install-packages test lint
	cmake -S . -B build/sanitize -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER=clang++-19 -DHOVER_SANITIZE=ON

prepare-sanitize: recent-kernel root prepare-lint

# tests/checks/sanitize.py asks for this, so that other tests run meanwhile.
sanitized-programs:
	cmake --build build/sanitize -j $(JOBS)

prepare-kernels: all
	@tools/install-packages test kernels
	cmake --build build -j $(JOBS) --target unit-tests

format:
	@tools/install-packages lint
	@clang-format-19 -i $$(find src lab tests tools journal -name '*.[ch]pp')

clean:
	rm -rf build

root:
	@[ $$(id -u) = 0 ] || { echo "error: the tests load BPF programs, which takes root. Run: sudo make $(MAKECMDGOALS)" >&2; exit 1; }

recent-kernel:
	@printf '%s\n' 6.11 $$(uname -r) | sort --version-sort --check=quiet || { \
	  echo "error: the lab needs Linux 6.11 or later, and this is $$(uname -r)." \
	    "On Debian 12, run: sudo apt-get install linux-image-6.12-amd64, and reboot" >&2; exit 1; }

configure:
	@tools/install-packages
	cmake -S . -B build -G Ninja --log-level=WARNING
