function(audit_test name script)
  add_test(NAME audit.${name} COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/${script}
                                      ${ARGN} --tidal ${CMAKE_BINARY_DIR}/tidal)
  set_tests_properties(audit.${name} PROPERTIES TIMEOUT 600)
endfunction()

audit_test(OutsideScriptsGetWhatTheDocumentsSay interface.py sim)
audit_test(TheAuditsScriptsLoad audit.py --help)
audit_test(PromisesHoldUnderLoadAndFaults audit.py)
audit_test(PromisesHoldThroughUpkeep upkeep.py)
audit_test(PromisesHoldWhileTheArrayChanges changes.py)
set_tests_properties(audit.PromisesHoldUnderLoadAndFaults audit.PromisesHoldThroughUpkeep
                     audit.PromisesHoldWhileTheArrayChanges
                     PROPERTIES LABELS realtime RUN_SERIAL TRUE)
