# Drills size their arrays by the machine's cores.
tidal_tests(system REALTIME "*/real:Drills.*:Namespaces.*" tidal_client tidal_site tidal_drill tidal_sim tidal_check tidal_config)
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
target_sources(system_tests PRIVATE ${sources})

tidal_programs_with_law(faulty_laws service/faulty_laws/linked_laws_with_faults.cpp)
target_include_directories(faulty_laws_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_dependencies(system_tests tidal tidal-controller tidal-plant tidal-turbine tidal-gateway own_law
                 faulty_laws)
if(TARGET tidal-law-host)
  add_dependencies(system_tests example-discon quirky)
endif()

tidal_programs_with_law(promise_laws trials/laws/laws.cpp)
target_include_directories(promise_laws_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)

# Sanitizers make the simulator some twenty times as slow.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_compile_definitions(system_tests PRIVATE TIDAL_SIMULATED_TURBINES=60)
else()
  target_compile_definitions(system_tests PRIVATE TIDAL_SIMULATED_TURBINES=400)
endif()

# script_test(NAME [REALTIME | SIDE_BY_SIDE] command...), which runs in this folder. Both kinds run
# in real time: the first has the machine to itself, and the second a lane. A test that
# exits with 77 has said why it counts as skipped.
function(script_test name)
  cmake_parse_arguments(arg "REALTIME;SIDE_BY_SIDE" "" "" ${ARGN})
  if(arg_SIDE_BY_SIDE)
    list(PREPEND arg_UNPARSED_ARGUMENTS ${in_a_lane})
  endif()
  add_test(NAME ${name} COMMAND ${arg_UNPARSED_ARGUMENTS}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES TIMEOUT 600 SKIP_RETURN_CODE 77
                                          ENVIRONMENT TIDAL_BINARY_DIR=${CMAKE_BINARY_DIR})
  if(arg_REALTIME)
    set_tests_properties(${name} PROPERTIES LABELS realtime RUN_SERIAL TRUE)
  elseif(arg_SIDE_BY_SIDE)
    # Most scripts are long. They go first, so that no lane stands idle at the end.
    set_tests_properties(${name} PROPERTIES LABELS realtime COST 60)
  endif()
endfunction()

set(tidal --tidal ${CMAKE_BINARY_DIR}/tidal)
script_test(system.TheJudgeCanFail python3 judge_test.py)
script_test(system.TheHarnessInventsNoLoss python3 harness_test.py)
script_test(system.APackageHoldsASitesOwnLaw SIDE_BY_SIDE python3 package_test.py)
script_test(system.ProxiesPipesAndUntidyTextAreCopedWith SIDE_BY_SIDE python3 surroundings_test.py)
script_test(system.ALinkThatLosesItsCarrierRidesThrough SIDE_BY_SIDE python3 networks_test.py OneNetwork)
script_test(system.EitherOfTwoRealNetworksMayFail SIDE_BY_SIDE python3 networks_test.py TwoNetworks)
script_test(system.OutsideScriptsGetWhatTheDocumentsSay python3 interface_test.py sim ${tidal})
script_test(system.PromisesHoldUnderLoadAndFaults SIDE_BY_SIDE python3 faults_test.py ${tidal})
script_test(system.PromisesHoldThroughMaintenance SIDE_BY_SIDE python3 maintenance_test.py ${tidal})
script_test(system.PromisesHoldThroughReconfiguration SIDE_BY_SIDE
            python3 reconfiguration_test.py ${tidal})
script_test(system.CommandsExitWith0OnlyAtTheirEndState SIDE_BY_SIDE python3 trials_test.py
            a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents
            a_restore_does_not_take_an_older_backups_export_limit_for_a_later_one
            a_logout_ends_the_session_at_gateways_that_are_apart
            a_growth_waits_for_an_undrain_but_not_for_a_restart)
script_test(system.BackupsLoseNothing SIDE_BY_SIDE python3 trials_test.py
            a_backup_has_what_either_of_two_parted_gateways_has_saved
            a_restore_gives_an_account_that_was_made_again_its_tokens
            a_restore_that_cannot_switch_the_law_runs_no_turbine_on_reset_parameters
            a_restore_undoes_no_order_that_is_given_while_it_runs
            a_backup_brings_back_energy_and_the_webhooks_secret_without_showing_it
            a_stop_during_a_restore_asks_for_no_repeat_that_would_undo_it
            a_restore_undoes_no_law_beside_a_turbine_that_was_never_heard
            a_restore_undoes_no_law_or_parameter_that_is_set_while_it_runs
            a_restore_undoes_its_own_stop_whatever_limits_are_set_meanwhile
            no_library_counts_as_unused_while_a_turbine_is_held)
script_test(system.NoServiceUsesTheFolderBeneathItsDisk SIDE_BY_SIDE python3 trials_test.py
            disks_that_are_mounted_late_in_any_order_keep_every_order
            disks_that_drop_out_in_service_are_failing_and_never_empty)
script_test(system.GatewaysHandOverWhatTheyWitnessed SIDE_BY_SIDE python3 trials_test.py
            gateways_whose_disks_are_replaced_in_turn_keep_what_they_witnessed)
script_test(system.AStageUndoesNothingAndCanBeFinished SIDE_BY_SIDE python3 trials_test.py
            a_repeated_growth_starts_no_turbine_whose_unit_has_lost_its_stop
            a_retirement_keeps_an_edit_and_goes_on_once_the_unit_has_ended
            a_turbine_that_has_lost_two_hosts_is_retired_with_them)
script_test(system.WhatIsSaidOfASpareIsTrue SIDE_BY_SIDE python3 trials_test.py
            a_hand_back_waits_as_long_as_a_library_may_take_to_start
            no_turbine_is_added_beside_a_drained_spare
            an_idle_spare_that_cannot_save_is_not_shown_as_up
            an_upgrade_never_ends_a_drain_that_was_made_by_hand
            an_upgrade_knows_its_own_drain_and_a_spare_that_lacks_the_build)
script_test(system.NoHeldOrderOrSharedKeyUndoesAnother SIDE_BY_SIDE python3 trials_test.py
            an_order_that_was_held_up_undoes_no_later_one
            a_gateway_that_has_just_lost_the_hosts_lets_no_held_order_through
            a_held_order_replaces_no_export_limit_that_only_another_gateway_has
            a_lasting_connection_is_refused_only_after_anothers_change
            one_key_saves_one_body_at_gateways_that_are_cut_apart)
script_test(system.AChangedRatingHolds SIDE_BY_SIDE python3 trials_test.py
            a_changed_rating_holds_or_says_why_not)
script_test(system.AFarmGainsTypesInService SIDE_BY_SIDE python3 types_test.py)
script_test(system.AFarmOfGroupsGainsTypesInService SIDE_BY_SIDE python3 types_test.py
            --turbines-per-station 4 --turbines-per-controller 4)
script_test(system.LocksHoldUnderLoadAndFaults SIDE_BY_SIDE python3 locks_test.py ${tidal})
script_test(system.NoSetOfOldDisksUndoesAnOrder SIDE_BY_SIDE python3 old_disks_test.py old ${tidal})
script_test(system.NoSetOfEmptyDisksUndoesAnOrder SIDE_BY_SIDE
            python3 old_disks_test.py empty ${tidal})
script_test(system.OldDisksRunNoLatchedTurbine SIDE_BY_SIDE
            python3 old_disks_test.py latched ${tidal})
script_test(system.PromisesHoldThroughRandomFaults SIDE_BY_SIDE
            python3 promises_test.py ${tidal} --mix all --turbines 8 --hosts 4 --seconds 25)
set(short_audit ${tidal} --turbines 6 --hosts 4 --seconds 20)
script_test(system.PromisesHoldOnTwoNetworksWithStations SIDE_BY_SIDE
            python3 promises_test.py ${short_audit} --mix networks --turbines-per-station 3)
script_test(system.PromisesHoldInGroups SIDE_BY_SIDE
            python3 promises_test.py ${tidal} --mix units --turbines 12 --hosts 4 --seconds 15
            --turbines-per-station 6 --turbines-per-controller 4)
script_test(system.GroupsAreMaintainedInService SIDE_BY_SIDE python3 trials_test.py
            groups_keep_every_order_through_new_keys_an_empty_host_growth_and_a_retirement)
script_test(system.PromisesHoldBehindPlcs SIDE_BY_SIDE
            python3 promises_with.py --plcs ${short_audit} --mix units)

# The programs on a machine whose power, disk and clocks a test controls. Their controller is linked
# dynamically, so that it can still reach the C library's functions that these sources replace.
tidal_programs_with_law(recorded_syncs ${PROJECT_SOURCE_DIR}/src/core/control/linked_laws.cpp
                        harness/syncs/record_syncs.cpp harness/syncs/shift_clocks.cpp)
get_property(options TARGET recorded_syncs-tidal-controller PROPERTY LINK_OPTIONS)
list(TRANSFORM options REPLACE -static-pie -pie)
set_property(TARGET recorded_syncs-tidal-controller PROPERTY LINK_OPTIONS ${options})
script_test(system.APowerCutLosesNothingThatWasAcknowledged SIDE_BY_SIDE
            python3 power_cut_test.py --tidal ${CMAKE_BINARY_DIR}/recorded_syncs/tidal)
script_test(system.UnreadableAndStalledDisksLoseNothing SIDE_BY_SIDE
            python3 disks_test.py --tidal ${CMAKE_BINARY_DIR}/recorded_syncs/tidal)
script_test(system.APowerCutShowsEachSyncThatIsTakenOut SIDE_BY_SIDE
            python3 power_cut_test.py --tidal ${CMAKE_BINARY_DIR}/recorded_syncs/tidal
            --without-syncs)

# A test machine may stall, so missed cycles are left to tests/sim.
script_test(system.AnArrayIsUpgradedRolledBackAndHasAHostReplacedUnderLoad REALTIME
            python3 ${PROJECT_SOURCE_DIR}/bench/maintenance/rehearse.py ${CMAKE_BINARY_DIR}
            --turbines 6 --hosts 4 --other-law ${CMAKE_BINARY_DIR}/own_law --busy-machine)
# `make last-release` builds the older programs.
script_test(system.ALoadedSiteOfTheLastReleaseIsStoppedMigratedAndRestarted SIDE_BY_SIDE
            python3 ${PROJECT_SOURCE_DIR}/tests/migration/planned_stop_test.py
            ${CMAKE_BINARY_DIR}/last-release/build ${CMAKE_BINARY_DIR})

script_test(system.RealTurbinesAreDrivenThroughTheirPlcs SIDE_BY_SIDE
            python3 real_turbine_test.py ${tidal})
script_test(system.AFlappingSensorRestartsItsTurbineThreeTimes SIDE_BY_SIDE
            python3 automatic_restart_test.py ${tidal})
script_test(system.NoRealTurbineHoldsUpItsGroup SIDE_BY_SIDE
            python3 real_group_test.py --one-group ${tidal})

if(TARGET tidal-law-host)
  tidal_programs_with_law(signal_laws service/signal_laws/echo.cpp)
  file(CREATE_LINK ../tidal-turbine ${CMAKE_BINARY_DIR}/signal_laws/tidal-turbine SYMBOLIC)
  add_library(blade-probe MODULE service/signal_laws/blade_probe.c)
  target_link_libraries(blade-probe PRIVATE m)
  set_target_properties(blade-probe PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/signal_laws)
  add_dependencies(signal_laws blade-probe tidal-turbine)
  script_test(system.EverySignalPassesBetweenAPlcAndTheLaw SIDE_BY_SIDE
              python3 all_signals_test.py --tidal ${CMAKE_BINARY_DIR}/signal_laws/tidal)
  script_test(system.PromisesHoldUnderALibrary SIDE_BY_SIDE
              python3 promises_with.py --library ${CMAKE_BINARY_DIR}/libexample-discon.so
              ${PROJECT_SOURCE_DIR}/examples/discon/settings.txt ${short_audit} --mix units)
endif()

foreach(horizon 0 3)
  script_test(system.TheExampleTurbineIsControlledByARealUnit/horizon_${horizon} SIDE_BY_SIDE
              python3 example_turbine_test.py faults --horizon ${horizon} ${tidal})
endforeach()
script_test(system.TheExampleTurbineFollowsAReplicaToASpareAndBack SIDE_BY_SIDE
            python3 example_turbine_test.py spare ${tidal})
script_test(system.TheDoctorAcceptsTheExampleTurbine SIDE_BY_SIDE
            python3 example_turbine_test.py doctor ${tidal})
set_tests_properties(system.TheExampleTurbineIsControlledByARealUnit/horizon_0
                     system.TheExampleTurbineIsControlledByARealUnit/horizon_3
                     system.TheExampleTurbineFollowsAReplicaToASpareAndBack PROPERTIES TIMEOUT 120)

# These scripts are otherwise run only in real time, or by hand.
foreach(script faults_test.py trials_test.py ../../bench/maintenance/grow.py
               ../../bench/machines/explain.py ../../bench/machines/power_cut.py)
  cmake_path(GET script STEM name)
  script_test(system.AScriptLoads/${name} python3 ${script} --help)
endforeach()

# The tests in console/test, which drive Chromium against arrays under `tidal up`.
script_test(console.TheTestsCompile SIDE_BY_SIDE
            npm --prefix ${PROJECT_SOURCE_DIR}/console --silent run compile)
set_tests_properties(console.TheTestsCompile PROPERTIES FIXTURES_SETUP console)
file(GLOB suites CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/console/test/*.test.ts)
foreach(suite ${suites})
  cmake_path(GET suite STEM name)
  script_test(console.${name} SIDE_BY_SIDE node --enable-source-maps build/${name}.test.js)
  set_tests_properties(console.${name} PROPERTIES FIXTURES_REQUIRED console
                                                  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/console)
endforeach()

script_test(opcua.AClientBrowsesSubscribesAndWrites SIDE_BY_SIDE
            node ${PROJECT_SOURCE_DIR}/opcua/test/bridge.test.js)
script_test(opcua.TheBridgeCopesWithItsSurroundings SIDE_BY_SIDE
            node ${PROJECT_SOURCE_DIR}/opcua/test/surroundings.test.js)
script_test(opcua.DeclaredSignalsHaveTheirQuality SIDE_BY_SIDE
            node ${PROJECT_SOURCE_DIR}/opcua/test/signals.test.js)
script_test(opcua.TheTrustListOutlastsItsDisksFaults SIDE_BY_SIDE
            node ${PROJECT_SOURCE_DIR}/opcua/test/trust.test.js)
script_test(opcua.AnOrderIsFixedWhenItIsReceived SIDE_BY_SIDE
            node ${PROJECT_SOURCE_DIR}/opcua/test/orders.test.js)
