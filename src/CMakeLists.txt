# One library for each folder: its name, the folder, and what it uses. Each uses only those above it.

tidal_library(base core/base Boost::headers fmt::fmt PkgConfig::xxhash)
tidal_library(schedule core/schedule tidal_base)
tidal_library(control core/control tidal_schedule)
tidal_library(sensors core/sensors tidal_control)
tidal_library(law core/law tidal_control)
tidal_library(wire core/wire tidal_schedule tidal_control PkgConfig::sodium)
tidal_library(clock core/clock tidal_wire)
tidal_library(link core/link tidal_wire)
tidal_library(unit core/unit tidal_clock tidal_link tidal_law)
tidal_library(actuator core/actuator tidal_clock tidal_link tidal_sensors)
tidal_library(group core/group tidal_unit tidal_actuator)
tidal_library(plant plant tidal_group)

tidal_library(config config tidal_schedule)
target_link_libraries(tidal_config PRIVATE tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json PkgConfig::icu)

# ---- Running the core on a machine ----

tidal_library(record record tidal_unit tidal_actuator fmt::fmt nlohmann_json::nlohmann_json PkgConfig::zstd)
tidal_library(os os tidal_plant tidal_link Threads::Threads)
target_compile_definitions(tidal_os PRIVATE TIDAL_RELEASE=${release})
tidal_library(hosted_law law tidal_unit tidal_os)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64) # the host reads that processor's registers
  add_subdirectory(law/host)
  add_dependencies(tidal_hosted_law tidal-law-host)
endif()
tidal_library(recording recording tidal_record tidal_os)
tidal_library(shell os/shell tidal_hosted_law tidal_recording)

# ---- A real turbine's hardware ----

tidal_library(turbine_drivers turbine/drivers tidal_sensors PkgConfig::modbus Threads::Threads ${CMAKE_DL_LIBS})
tidal_library(turbine_setup turbine/setup tidal_turbine_drivers tidal_config)
tidal_library(turbine_run turbine/run tidal_turbine_setup tidal_shell)

# ---- A site's machines ----

tidal_library(site site tidal_os tidal_hosted_law tidal_record tidal_turbine_setup nlohmann_json::nlohmann_json OpenSSL::Crypto)
tidal_embed(site ${PROJECT_SOURCE_DIR}/deploy/array.toml) # which `tidal init` fills in
tidal_embed(site ${PROJECT_SOURCE_DIR}/deploy/sysctl.conf) # which `tidal doctor` checks
tidal_library(supervisor site/supervisor tidal_site tidal_record tidal_shell)

# ---- The gateway ----

tidal_library(gateway_link gateway/link tidal_record tidal_link)
tidal_library(gateway_http gateway/http tidal_os tidal_config nlohmann_json::nlohmann_json OpenSSL::SSL)
tidal_library(gateway_store gateway/store tidal_gateway_link tidal_gateway_http SQLite::SQLite3)
tidal_library(gateway_accounts gateway/accounts tidal_gateway_store tidal_site)
tidal_library(gateway_orders gateway/orders tidal_gateway_accounts tidal_hosted_law)
tidal_library(gateway_export_limit gateway/export_limit tidal_gateway_store)
tidal_library(gateway_locks gateway/locks tidal_gateway_orders)
tidal_library(gateway_monitoring gateway/monitoring tidal_gateway_locks tidal_config tidal_recording)
tidal_library(gateway_recordings gateway/recordings tidal_gateway_monitoring)
tidal_library(gateway_maintenance gateway/maintenance tidal_gateway_monitoring)
tidal_library(gateway_shift gateway/shift tidal_gateway_monitoring)
tidal_library(gateway_energy gateway/energy tidal_gateway_store)
tidal_library(gateway_modbus gateway/modbus tidal_gateway_orders PkgConfig::modbus)
add_subdirectory(gateway/server)

# ---- What earlier releases stored ----

tidal_library(migration migration tidal_record)
tidal_library(migration_folders migration/folders tidal_migration tidal_gateway_locks tidal_supervisor)

# ---- The gateway's client ----

tidal_library(client client tidal_gateway_export_limit tidal_gateway_maintenance tidal_site OpenSSL::SSL Threads::Threads)
# GCC 12 mistakes the allocator of an Asio coroutine for a mismatch, if it inlines only half of it.
target_compile_options(tidal_client PRIVATE -Wno-mismatched-new-delete)

# ---- The lab ----

tidal_library(scenario lab/scenario tidal_config tidal_gateway_link tidal_hosted_law nlohmann_json::nlohmann_json)
tidal_library(check lab/check tidal_migration tidal_hosted_law)
tidal_library(report lab/report tidal_check)
tidal_embed(report lab/report/page.html lab/report/page.js)
tidal_library(sim lab/sim tidal_scenario tidal_check tidal_gateway_server)
tidal_library(openfast lab/openfast tidal_recording)
add_subdirectory(lab/openfast/bridge)
add_dependencies(tidal_openfast tidal-openfast-bridge)
tidal_library(drill lab/drill tidal_scenario tidal_supervisor tidal_client)

# ---- The programs ----

add_subdirectory(apps/cli)

add_executable(tidal-controller apps/controller.cpp)
tidal_whole_program(tidal-controller shell hosted_law os group unit link clock wire law control schedule base)

add_executable(tidal-gateway apps/gateway.cpp)
target_link_libraries(tidal-gateway PRIVATE tidal_gateway_server)

# A machine reports only the build id of its controllers or its gateway, and `tidal upgrade` goes by
# that. So those programs hold a digest of the sources of `tidal host`, and their ids change with it.
file(GLOB_RECURSE supervisor_sources CONFIGURE_DEPENDS apps/cli/host.cpp apps/cli/service.hpp
     config/*.?pp core/*.?pp migration/*.?pp os/*.?pp record/*.?pp site/*.?pp)
set(digest_script ${PROJECT_SOURCE_DIR}/cmake/digest.cmake)
foreach(program tidal-controller tidal-gateway)
  set(digest ${CMAKE_CURRENT_BINARY_DIR}/${program}-supervisor.cpp)
  add_custom_command(OUTPUT ${digest} DEPENDS ${supervisor_sources} ${digest_script} VERBATIM
                     COMMAND ${CMAKE_COMMAND} "-DFILES=${supervisor_sources}" -DOUT=${digest}
                             -P ${digest_script})
  target_sources(${program} PRIVATE ${digest})
endforeach()

add_executable(tidal-plant apps/plant.cpp)
target_link_libraries(tidal-plant PRIVATE tidal_shell)
# Every symbol is resolved at start, not in the middle of some cycle.
target_link_options(tidal-plant PRIVATE LINKER:-z,now,--as-needed)

add_executable(tidal-turbine apps/turbine.cpp)
target_link_libraries(tidal-turbine PRIVATE tidal_turbine_run)
target_link_options(tidal-turbine PRIVATE LINKER:-z,now,--as-needed)

add_custom_target(programs DEPENDS tidal tidal-controller tidal-gateway tidal-plant tidal-turbine)
