# The front door. CMake does the building; see CMakePresets.json.
#
#   make          build the programs, in build/
#   make run      start an array sized to this machine, and show its status
#   make test     every check and test, as CI runs them
#   make deb      the Debian package, as build/tidal.deb; takes LAW=<target> (see docs/control-law.md)
#   make bench    measure it; takes BASELINE=<commit> and BENCH="<flags>" (see bench/README.md)
#   make fuzz     run each fuzzer for FUZZ_SECONDS, or those named in FUZZERS="codec http"
#   make format   lay the sources out; `make tidy` lints them. Both take FILES="a.cpp b.hpp"
#   make pin-formats   write down what each format means, after making a new one
#   make screenshots   take those in docs/images again, from an array of 400
#
# Each first installs any Debian 12 packages that it needs and that are missing.

JOBS ?= $(shell nproc)
export CMAKE_BUILD_PARALLEL_LEVEL = $(JOBS)
export CTEST_PARALLEL_LEVEL = $(JOBS)

SOURCES = $(shell find $(wildcard src tests bench examples) -name '*.[ch]pp')
FILES ?= $(SOURCES)
FUZZ_SECONDS ?= 600
FUZZERS ?= $(basename $(notdir $(wildcard tests/fuzz/targets/*.cpp)))

# Real-time tests must have the machine to themselves, so steps never overlap.
.NOTPARALLEL:
.PHONY: programs run test deb test-deploy bench fuzz format tidy clean configure everything packages
.PHONY: pin-formats screenshots test-console deb-packages bench-packages
.PHONY: test-packages test-format test-layers test-units test-mutants test-sanitized test-builds test-realtime test-bugs test-journal

programs: configure
	cmake --build --preset release --target programs

run: programs
	exec build/tidal up --dir run

# The cheapest first, so that a failure shows early.
test: test-packages test-format test-journal test-console test-layers test-units test-deploy test-realtime tidy test-sanitized test-builds test-mutants test-bugs
	@echo "All checks and tests passed."

deb: deb-packages programs opcua/node_modules
	$(if $(LAW),cmake --build --preset release --target $(LAW))
	TIDAL_LAW=$(LAW) deploy/make-package build

bench: bench-packages programs
	cmake --build --preset release --target tidal-skeleton tidal-watchers
	@/usr/bin/python3 -m bench $(if $(BASELINE),--baseline $(BASELINE)) $(BENCH)

fuzz: test-packages
	cmake --preset sanitized
	cmake --build --preset sanitized --target fuzzers
	scripts/fuzz $(FUZZ_SECONDS) $(FUZZERS)

pin-formats: test-packages configure
	cmake --build --preset release --target maintenance_tests
	TIDAL_PIN_FORMATS=1 ctest --preset release -R Golden.EveryFormat

screenshots: test-packages programs console/node_modules
	npm --prefix console --silent run screenshots

format: test-packages
	@echo $(filter %.cpp %.hpp,$(FILES)) | xargs -r clang-format -i
	@[ ! -d console/node_modules ] || npm --prefix console --silent run format

tidy: test-packages configure
	@scripts/tidy $(JOBS) $(filter src/%.cpp,$(FILES))

clean:
	rm -rf build build-sanitized

configure: packages
	cmake --preset release

everything: test-packages configure
	cmake --build --preset release

packages:
	@scripts/install-packages build

test-packages deb-packages bench-packages:
	@scripts/install-packages $(@:-packages=)

test-format: test-packages
	@clang-format --dry-run --Werror $(FILES) || { echo "Run \`make format\`."; exit 1; }

test-journal: test-packages
	scripts/bug-index --check

test-console: console/node_modules
	npm --prefix console --silent run check

%/node_modules: %/package-lock.json | packages
	npm --prefix $* ci --prefer-offline --loglevel=error

test-layers: everything
	scripts/check-layers build

test-units: everything
	ctest --preset release

test-mutants: everything
	tests/mutants/plant build --jobs $(JOBS)

test-sanitized: test-packages
	cmake --preset sanitized
	cmake --build --preset sanitized
	ctest --preset sanitized

test-builds: everything test-sanitized
	scripts/compare-builds

test-deploy: deb
	deploy/check build
	deploy/check-rotation build
	deploy/check-upgrade build
	scripts/promtool check config --syntax-only deploy/prometheus/prometheus.yml
	scripts/promtool check rules --lint-fatal deploy/prometheus/alerts.yml
	scripts/promtool test rules deploy/prometheus/alerts_test.yml

test-realtime: everything console/node_modules opcua/node_modules
	@scripts/promtool --version >/dev/null  # fetches it now, since a test has no way out of its lane
	@echo "Drills run alone, sized to this machine's $$(nproc) cores. Small arrays run side by side."
	ctest --preset realtime --parallel $$(scripts/in-a-lane)

test-bugs: everything console/node_modules opcua/node_modules
	tests/bugs/run --open --logs build/bug-logs
