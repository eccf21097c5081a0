# The usual jobs. `make help` lists them; CMake does the building.

FLAVOR ?= release
FLAVORS ?= $(FLAVOR)
JOBS ?= $(shell nproc)
PYTHON ?= /usr/bin/python3
PYTEST_ARGS ?=
FUZZ_SECONDS ?= 20
TIMES ?= 20
BASE ?= $(shell git merge-base HEAD @{upstream} 2>/dev/null || git merge-base HEAD main)

export PATH := $(PATH):$(CURDIR)/.tools/bin
# So that checkouts share their objects, also those with line numbers.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

cmake_release :=
cmake_narrow := -DTENURE_NARROW=ON
sanitized := -DCMAKE_BUILD_TYPE=Checked "-DCMAKE_BUILD_RPATH=$(CURDIR)/.tools/lib"
cmake_asan := $(sanitized) -DTENURE_SANITIZE=address,undefined
cmake_tsan := $(sanitized) -DTENURE_SANITIZE=thread
cmake_fuzz := $(cmake_asan) -DTENURE_FUZZ=ON -DCMAKE_C_COMPILER=clang-16 -DCMAKE_CXX_COMPILER=clang++-16
ifeq ($(origin cmake_$(FLAVOR)),undefined)
$(error FLAVOR is one of release, narrow, asan, tsan and fuzz)
endif
BUILD := $(if $(filter release,$(FLAVOR)),build,build-$(FLAVOR))

export PYTHON
export ASAN_OPTIONS := detect_stack_use_after_return=0
export UBSAN_OPTIONS := print_stacktrace=1

run_tests = $(PYTHON) scripts/run_tests.py --cores $(JOBS) --pytest='$(subst ','\'',$(PYTEST_ARGS))' $(FLAVORS)
newest_python = "$(CURDIR)/.tools/python/bin/python"
sources = $$(git ls-files --cached --others --exclude-standard $(1) ':!journal')
changed = $(wildcard $(shell git diff --name-only $(BASE) -- ':!journal' && git ls-files --others --exclude-standard ':!journal'))
changed_tests = $(shell printf '%s\n' $(changed) | grep -E '_test\.cc$$|^tests/library/|/test_[^/]*\.py$$')
# A header is checked with its own source file.
changed_sources = $(sort $(wildcard $(filter %.cc,$(changed:.h=.cc))))

.PHONY: all everything configure check test test-unit test-cluster test-stalled test-long soak demo fuzz lint lint-quick tidy \
	each-flavor previous newest-python format package wheel clean help

all: configure ## Build the programs into build/bin, and the Python package into build/python
	cmake --build $(BUILD) -j $(JOBS) --target product

everything: configure ## Build the tests as well
	cmake --build $(BUILD) -j $(JOBS)

configure:
	@scripts/setup $(if $(filter fuzz,$(FLAVOR)),lint) $(if $(filter asan tsan,$(FLAVOR)),sanitizers) \
		$(if $(filter-out all demo soak package wheel,$(MAKECMDGOALS)),test)
	cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
		-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold -U '_Python3_*' -DPython3_EXECUTABLE=$(PYTHON) $(cmake_$(FLAVOR))

check: ## The quicker check of what has changed since BASE. .ci/run remains the gate
	$(MAKE) --no-print-directory each-flavor previous FLAVORS="release $(if $(changed_tests),tsan asan)"
	$(MAKE) --no-print-directory lint-quick $(if $(changed_sources),tidy FILES="$(changed_sources)")
	$(run_tests) --changed $(changed_tests)
	@echo "Left out, for .ci/run: clang-tidy on unchanged files, unchanged tests under the sanitizers, the narrow" \
		"build, the fuzzers, the newest Python and the demo. Long tests are in make test-long."

test: each-flavor previous ## Run the tests. FLAVORS="asan tsan narrow" runs them on such builds
	$(run_tests)

test-unit: each-flavor ## Only the unit tests, the model and the simulation
	$(run_tests) --only unit

test-cluster: each-flavor previous ## Only the tests on real processes
	$(run_tests) --only cluster

test-stalled: each-flavor previous ## Repeat the tests in FILES, TIMES times, with threads held up at random
	$(run_tests) --only cluster --stalled $(TIMES) --files $(FILES)

each-flavor:
	for flavor in $(FLAVORS); do $(MAKE) --no-print-directory everything FLAVOR=$$flavor || exit; done

previous: ## Build 0.6.0 for the upgrade tests, and 0.5.1 and 0.4.0 for what they stored, if git has them
	scripts/build-previous && scripts/build-previous b028f475 && scripts/build-previous c1818ccc || [ $$? = 3 ]

test-long: everything ## The long forms of the model, the simulation and the fault tests
	scripts/setup model
	ctest --test-dir $(BUILD) --output-on-failure --label-regex long
	scripts/pytest $(FLAVOR) -n $$(( $(JOBS) / 2 + 1 )) -m long --timeout=0 $(PYTEST_ARGS)

soak: all ## 30 minutes of random faults under full load, audited
	$(BUILD)/bin/tenure-bench workloads/soak.toml

demo: all ## Pause a host under load, and watch it be fenced
	PATH="$(CURDIR)/$(BUILD)/bin:$$PATH" PYTHONPATH=$(BUILD)/python $(PYTHON) scripts/demo.py

fuzz: ## Run each *_fuzz.cc for FUZZ_SECONDS
	$(MAKE) --no-print-directory FLAVOR=fuzz configure
	cmake --build build-fuzz -j $(JOBS) --target fuzzers
	scripts/fuzz build-fuzz $(FUZZ_SECONDS) $(JOBS)

lint: lint-quick tidy ## Check the format, the types and clang-tidy's findings

lint-quick:
	scripts/setup lint
	clang-format --dry-run --Werror $(call sources,'*.h' '*.cc' '*.c')
	ruff check --quiet
	ruff format --check --quiet
	mypy
	shellcheck .ci/run $$(grep -lr '^#!.*sh$$' scripts)

tidy: configure
	scripts/setup lint
	echo $(or $(FILES),$(call sources,'*.cc')) | xargs -n 1 -P $(JOBS) scripts/tidy $(BUILD)

# Python warns of each fork in a process with threads, which some tests do on purpose.
newest-python: export PYTHONWARNINGS := ignore:This process:DeprecationWarning
newest-python: ## Build the binding for the newest Python and pybind11, and run its tests there
	scripts/setup python
	cmake -S . -B build-python -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
		-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold -DPython3_EXECUTABLE=$(newest_python) \
		-Dpybind11_DIR=$$($(newest_python) -m pybind11 --cmakedir)
	cmake --build build-python -j $(JOBS) --target product exit_test
	env --default-signal=INT TENURE_BUILD="$(CURDIR)/build-python" $(newest_python) -m pytest -q -p no:cacheprovider \
		-n $$(( $(JOBS) / 2 + 1 )) $(patsubst %,tests/python/test_%.py,binding aio aio_endings bad_buffers exits greenlets)

format: ## Format the C++ and the Python
	scripts/setup lint
	clang-format -i $(call sources,'*.h' '*.cc' '*.c')
	ruff check --quiet --select I --fix
	ruff format --quiet

package: all ## Make a Debian package in dist/
	cpack --config $(BUILD)/CPackConfig.cmake -B dist

wheel: all ## Make a wheel in dist/, with the `tenure` command and the libraries that it needs
	scripts/setup wheel
	scripts/wheel $(BUILD) dist

clean: ## Remove what was built
	rm -rf build build-*/ dist

help:
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' Makefile | expand -t 14
