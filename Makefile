# The front door. CMake does the building; see CMakePresets.json.
#
#   make          build the programs, in build/
#   make run      start an array sized to this machine, and show its status
#   make test     every check and test, as CI runs them
#   make test-quick   those that find most mistakes, in a few minutes
#   make suite SUITE=clock   build one folder of tests/ and run it; ONLY=<regex> picks some of its tests
#   make deb      the Debian package, as build/tidal.deb; takes LAW=<target> (see docs/control-law.md)
#   make bench    measure it; takes BASELINE=<commit> and BENCH="<flags>" (see bench/README.md)
#   make fuzz     run each fuzzer for FUZZ_SECONDS, or those named in FUZZERS="codec http"
#   make format   lay the sources out; `make tidy` lints C++, and `make lint` the rest. Each takes FILES="a.cpp b.hpp"
#   make pin-formats   write down what each format means, after making a new one
#   make screenshots   take those in docs/images again, from an array of 60
#
# Each first installs any Debian 12 packages that it needs and that are missing.

JOBS ?= $(shell nproc)
export CMAKE_BUILD_PARALLEL_LEVEL = $(JOBS)
export CTEST_PARALLEL_LEVEL = $(JOBS)

SOURCES = $(filter %.cpp %.hpp %.c %.h,$(or $(FILES),$(shell find src tests bench examples -name '*.[ch]pp' -o -name '*.c')))
FUZZ_SECONDS ?= 600
AWAIT_CORES_MINUTES ?= 30
OPEN_BUGS_SECONDS ?= 480
FUZZERS ?= $(basename $(notdir $(wildcard tests/fuzz/targets/*.cpp)))

# Steps that need no real time overlap. Those that only compile or lint yield to those that run tests.
STEP = scripts/step $@
FILLER = $(STEP) nice -n 19
SIDE_BY_SIDE = $(MAKE) --no-print-directory --jobs --keep-going --output-sync=target
RESULTS = --output-junit $(CURDIR)/build/$@.xml --test-output-size-passed 100000 --test-output-truncation head
ALL_RESULTS = $(patsubst %,build/test-%.xml,units sanitized fuzz realtime)
# Steps go on after a failure, so the reasons are repeated at the end, where a reader looks first.
FORGET_FAILURES = rm -f build/failed-steps.txt $(ALL_RESULTS)
OR_EXPLAIN = || { cat build/failed-steps.txt 2>/dev/null; scripts/list-failed $(ALL_RESULTS); exit 1; }
QUICK_STEPS = test-format test-journal test-links test-console lint test-layers

.PHONY: programs run test suite deb bench fuzz format tidy lint clean configure everything sanitized
.PHONY: rosco openfast last-release pin-formats screenshots packages test-packages deb-packages bench-packages
.PHONY: test-quick test-format test-journal test-links test-console test-layers test-units test-mutants
.PHONY: fuzzers test-sanitized test-fuzz test-builds test-deploy test-open-bugs test-realtime

programs: configure
	cmake --build --preset release --target programs

run: programs
	exec build/tidal up --dir run

# Real-time tests must have the machine to themselves, so they come last and alone.
test: test-packages
	@$(FORGET_FAILURES)
	@$(SIDE_BY_SIDE) $(QUICK_STEPS) test-units test-deploy tidy test-sanitized test-fuzz test-builds test-mutants test-open-bugs last-release $(OR_EXPLAIN)
	@$(MAKE) --no-print-directory --jobs=1 --keep-going test-realtime $(OR_EXPLAIN)
	@scripts/step test-open-bugs-alone tests/open_bugs/run --alone --seconds 90
	@scripts/list-skipped $(ALL_RESULTS)
	@grep '^Open bugs:' build/test-open-bugs.txt || true
	@echo "All other checks and tests passed."

test-quick: test-packages
	@$(FORGET_FAILURES)
	@$(SIDE_BY_SIDE) $(QUICK_STEPS) test-units LEAVE_OUT="realtime|model" $(OR_EXPLAIN)
	@echo "The quick checks and tests passed."

suite: test-packages configure
	@test -n "$(SUITE)" || { echo "Name a folder of tests/, as in: make suite SUITE=clock"; exit 2; }
	@$(STEP) cmake --build --preset release --target $(SUITE)_tests -- --quiet
	@$(STEP) ctest --preset release --tests-regex '^$(SUITE)[.].*$(if $(ONLY),($(ONLY)))'

deb: deb-packages programs opcua/node_modules
	$(if $(LAW),cmake --build --preset release --target $(LAW))
	TIDAL_LAW=$(LAW) deploy/make-package build

bench: bench-packages programs console/node_modules opcua/node_modules
	cmake --build --preset release --target tidal-skeleton tidal-watchers tidal-gateway-bench
	@/usr/bin/python3 -m bench $(if $(BASELINE),--baseline $(BASELINE)) $(BENCH)

fuzz: fuzzers
	scripts/fuzz $(FUZZ_SECONDS) $(FUZZERS)

pin-formats: test-packages configure
	cmake --build --preset release --target maintenance_tests
	TIDAL_PIN_FORMATS=1 ctest --preset release -R Golden.EveryFormat

screenshots: test-packages programs console/node_modules
	npm --prefix console --silent run screenshots

format: test-packages
	@echo $(SOURCES) | xargs -r clang-format -i
	@[ ! -d console/node_modules ] || npm --prefix console --silent run format

# Some sources include files that the build makes.
tidy: $(if $(FILES),test-packages configure,everything)
	@$(FILLER) scripts/tidy $(JOBS) $(FILES)

lint: test-packages console/node_modules opcua/node_modules
	@$(STEP) scripts/lint $(FILES)

clean:
	rm -rf build build-sanitized build-fuzz

configure: packages
	cmake --preset release

everything: test-packages configure
	@$(STEP) cmake --build --preset release -- --quiet -k 0

sanitized: test-packages
	cmake --preset sanitized
	@$(STEP) nice -n 10 cmake --build --preset sanitized -- --quiet -k 0

fuzzers: test-packages
	cmake --preset fuzz
	@$(STEP) nice -n 15 cmake --build --preset fuzz -- --quiet -k 0

last-release: test-packages
	@$(STEP) nice -n 15 scripts/build-last-release

packages:
	@scripts/install-packages build

rosco:
	@scripts/install-rosco

openfast: rosco
	@scripts/install-openfast

test-packages deb-packages bench-packages:
	@scripts/install-packages $(@:-packages=)

test-format: test-packages
	@$(STEP) clang-format --dry-run --Werror $(SOURCES) || { echo "Run \`make format\`."; exit 1; }

test-journal: test-packages
	@$(STEP) scripts/bug-index --check

test-links: test-packages
	@$(STEP) scripts/check-links

test-console: console/node_modules
	@$(STEP) npm --prefix console --silent run check

%/node_modules: %/package-lock.json | packages
	npm --prefix $* ci --prefer-offline --loglevel=error

test-layers: everything
	@$(STEP) scripts/check-layers build

test-units: everything openfast
	@$(STEP) ctest --preset release $(RESULTS) $(if $(LEAVE_OUT),--label-exclude '$(LEAVE_OUT)')

test-mutants: everything
	@$(FILLER) tests/mutants/plant build --jobs $(JOBS)

test-sanitized: sanitized rosco
	@$(STEP) ctest --preset sanitized $(RESULTS)

test-fuzz: fuzzers
	@$(STEP) ctest --preset fuzz $(RESULTS)

test-builds: everything sanitized
	@$(FILLER) scripts/compare-builds

test-deploy: everything opcua/node_modules
	@$(STEP) deploy/check-all build

# These cases are expected to fail, so only one that is broken fails the step.
test-open-bugs: everything rosco console/node_modules opcua/node_modules
	@$(STEP) bash -o pipefail -c 'tests/open_bugs/run --seconds $(OPEN_BUGS_SECONDS) | tee build/$@.txt'

test-realtime: everything last-release console/node_modules opcua/node_modules
	@scripts/promtool --version >/dev/null  # fetches it now, since a test has no way out of its lane
	@sync --file-system .  # or the builds' gigabytes would be written out during the tests
	@echo "Drills run alone, sized to this machine's $$(nproc) cores. Small arrays run side by side."
	@TIDAL_AWAIT_CORES_UNTIL=$$(date -d '$(AWAIT_CORES_MINUTES) min' +%s) $(STEP) ctest --preset realtime $(RESULTS) --parallel $$(scripts/in-a-lane)
