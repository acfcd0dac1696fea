# What `cmake --install` and the Debian packages contain besides the binaries.

function(syntick_install_manual page component)
  cmake_path(GET page EXTENSION LAST_ONLY extension)
  string(SUBSTRING ${extension} 1 -1 section)
  add_custom_command(OUTPUT ${page} DEPENDS man/${page}.scd
    COMMAND scdoc < ${CMAKE_CURRENT_SOURCE_DIR}/man/${page}.scd > ${page})
  add_custom_target(manual-${page} ALL DEPENDS ${page})
  add_dependencies(${component} manual-${page})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section} COMPONENT ${component}
    ${ARGN})
endfunction()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME syntick)
syntick_install_manual(syntick.8 syntick)
syntick_install_manual(syntick.toml.5 syntick)
install(FILES syntick.bash RENAME syntick DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES systemd.preset RENAME 80-syntick.preset DESTINATION lib/systemd/system-preset)
install(FILES sysusers.conf RENAME syntick.conf DESTINATION lib/sysusers.d)
install(FILES tmpfiles.conf RENAME syntick.conf DESTINATION lib/tmpfiles.d)
install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/syntick)
install(DIRECTORY ../docs/ examples DESTINATION ${CMAKE_INSTALL_DOCDIR} USE_SOURCE_PERMISSIONS)

# Only for `--component syntick-dpdk`, because `make build` leaves that program out.
if(TARGET syntick-dpdk)
  set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME syntick-dpdk)
  syntick_install_manual(syntick-dpdk.8 syntick-dpdk EXCLUDE_FROM_ALL)
  install(FILES dpdk/syntick-dpdk.service DESTINATION lib/systemd/system EXCLUDE_FROM_ALL)
  install(FILES dpdk/60-syntick-dpdk.rules DESTINATION lib/udev/rules.d EXCLUDE_FROM_ALL)
  install(DIRECTORY dpdk/examples DESTINATION ${CMAKE_INSTALL_DOCDIR}-dpdk EXCLUDE_FROM_ALL)
endif()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME syntick-lab)
syntick_install_manual(syntick-lab.1 syntick-lab)
install(PROGRAMS ../lab/run ../lab/demo DESTINATION ${CMAKE_INSTALL_DATADIR}/syntick-lab)
install(DIRECTORY ../lab/harness ../lab/linux ../lab/runner ../lab/scenarios
  DESTINATION ${CMAKE_INSTALL_DATADIR}/syntick-lab
        PATTERN __pycache__ EXCLUDE)
foreach(name run demo)
  install(PROGRAMS lab-wrapper RENAME syntick-lab-${name} TYPE BIN)
endforeach()
