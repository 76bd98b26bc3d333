add_executable(tidal-controller main.cpp)

if(CMAKE_CXX_FLAGS MATCHES -fsanitize)
  target_link_libraries(tidal-controller PRIVATE tidal_shell)
  return()
endif()

# A controller wakes with cold caches, and pays for each page that it touches (journal/cold-wakes.md).
# So it is optimized as a whole, from its layers' sources, and linked statically. Whatever it does not
# call is dropped, and with it the layers' need for their other libraries.
foreach(layer shell os unit clock wire control schedule base)
  target_sources(tidal-controller PRIVATE $<TARGET_PROPERTY:tidal_${layer},SOURCES>)
endforeach()
set_target_properties(tidal-controller PROPERTIES INTERPROCEDURAL_OPTIMIZATION ON
                                                  EXPORT_COMPILE_COMMANDS OFF) # or linted twice
target_include_directories(tidal-controller PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tidal-controller PRIVATE ${sodium_STATIC_LDFLAGS} ${xxhash_STATIC_LDFLAGS})
target_compile_definitions(tidal-controller PRIVATE TIDAL_RELEASE=${release})
target_compile_options(tidal-controller PRIVATE -fPIE)
target_link_options(tidal-controller PRIVATE -static-pie LINKER:--gc-sections)
