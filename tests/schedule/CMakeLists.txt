tidal_tests(schedule tidal_config nlohmann_json::nlohmann_json)

# The program itself: what it prints, then its exit status. On its input is the example config, with
# the edit that the last argument gives, if any.
function(plan_command_test name flags expected)
  add_test(NAME schedule.PlanCommand.${name}
           COMMAND sh -c "sed '${ARGN}' deploy/array.toml | $<TARGET_FILE:tidal> plan ${flags}; echo exit $?"
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(schedule.PlanCommand.${name} PROPERTIES PASS_REGULAR_EXPRESSION ${expected})
endfunction()

plan_command_test(TakesTwoFlags "--turbines 4 --hosts 3 --json" "\"units\":.*exit 0")
plan_command_test(GroupsAStation "--turbines 60 --hosts 3 --turbines-per-station 60"
                  "groups 2 of up to 50.*exit 0")
plan_command_test(TakesAConfig "--config deploy/array.toml" "verified.*exit 0")
plan_command_test(RefusesABadFlag "--turbines 4 --hosts 2" "--hosts.*exit 2")
plan_command_test(RefusesABadConfig "--config Makefile" "Makefile:.*not valid TOML.*exit 2")
plan_command_test(RefusesALongHorizon "--config /dev/stdin"
                  "horizon_cycles is 4.*choose 0 to 3.*exit 2" "s/cycles = 0/cycles = 4/")
plan_command_test(RefusesANegativeHorizon "--config /dev/stdin"
                  "horizon_cycles is -1.*choose 0 to 3.*exit 2" "s/cycles = 0/cycles = -1/")
plan_command_test(RefusesALongRideThrough "--config /dev/stdin"
                  "ride_through_ms is 1001.*30 to 1000.*exit 2" "s/ms = 500/ms = 1001/")
plan_command_test(RefusesAShortRideThrough "--config /dev/stdin"
                  "ride_through_ms is 29.*30 to 1000.*exit 2" "s/ms = 500/ms = 29/")
plan_command_test(TakesNoRideThrough "--config /dev/stdin" "verified.*exit 0" "s/ms = 500/ms = 0/")
