# What `cmake --install` puts in place, and the Debian package that `make package` makes of it.
include(GNUInstallDirs)
set(packaging ${CMAKE_CURRENT_LIST_DIR})

install(TARGETS hover)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${packaging}/examples TYPE DOC)
install(FILES ${packaging}/alerts.yml ${packaging}/bird.conf ${packaging}/dashboard.json ${packaging}/gate-sysctl.conf
        ${packaging}/upgrade/going_back.sh
        DESTINATION ${CMAKE_INSTALL_DATADIR}/windhover)
install(FILES ${packaging}/systemd/common.conf DESTINATION lib/systemd/system/windhover-.service.d)
install(FILES ${packaging}/systemd/run-windhover-pins.mount DESTINATION lib/systemd/system)
install(FILES ${packaging}/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME windhover.conf)
install(FILES ${packaging}/systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME windhover.conf)

# The units name the program by its full path, which is known only at installation, when --prefix has been read.
foreach(role balancer gate controller)
  set(unit windhover-${role}.service)
  install(CODE "
    set(bindir \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}\")
    set(datadir \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DATADIR}/windhover\")
    set(docdir \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")
    configure_file(\"${packaging}/systemd/${unit}.in\"
                   \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/lib/systemd/system/${unit}\" @ONLY NO_SOURCE_PERMISSIONS)")
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Windhover project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "layer-4 load balancer that keeps connections through deploys and failures")
set(CPACK_PACKAGE_DESCRIPTION "The hover program: balancer, gate, controller and the operator's commands.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd, procps")
# Only controllers need etcd, and only balancers need BIRD.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, bird2")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging}/debian/preinst ${packaging}/debian/postinst ${packaging}/debian/prerm
                                       ${packaging}/debian/postrm)
include(CPack)
