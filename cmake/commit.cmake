# Runs at every build, and writes OUT, a source file that names the commit of the tree at SOURCE. The
# file is left alone unless that name has changed, and then only `tidal` is linked again.
cmake_minimum_required(VERSION 3.25)

set(commit "$Format:%H$") # `git archive` fills this in
if(EXISTS ${SOURCE}/.git)
  set(git git --no-optional-locks -C ${SOURCE})
  execute_process(COMMAND ${git} rev-parse HEAD OUTPUT_VARIABLE commit
                  OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  execute_process(COMMAND ${git} status --porcelain --untracked-files=no OUTPUT_VARIABLE changes
                  ERROR_QUIET)
endif()
if(NOT commit MATCHES "^[0-9a-f]+$")
  set(commit unknown)
elseif(NOT "${changes}" STREQUAL "")
  string(APPEND commit -dirty)
endif()
file(CONFIGURE OUTPUT ${OUT} @ONLY CONTENT
     "namespace tidal {\nconst char* this_commit() { return \"@commit@\"; }\n}\n")
