include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(man_page ${PROJECT_BINARY_DIR}/poolfs.1)
set(bash_completion ${PROJECT_BINARY_DIR}/poolfs.bash)
# Generated on installation, so that `cmake --install` needs no target but the binary.
foreach(format_and_file IN ITEMS "man;${man_page}" "bash;${bash_completion}")
  list(POP_FRONT format_and_file format output_file)
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:poolfs_cli>\" generate ${format}
                                OUTPUT_FILE \"${output_file}\" COMMAND_ERROR_IS_FATAL ANY)")
endforeach()

install(TARGETS poolfs_cli)
install(PROGRAMS packaging/mount.poolfs packaging/poolfs-reserve-dax TYPE SBIN)
# For a remount without a line in /etc/fstab, mount(8) takes the type from the mount table.
file(CREATE_LINK mount.poolfs ${PROJECT_BINARY_DIR}/mount.fuse.poolfs SYMBOLIC)
install(FILES ${PROJECT_BINARY_DIR}/mount.fuse.poolfs TYPE SBIN)
install(FILES ${man_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${bash_completion} DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        RENAME poolfs)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY packaging/udev/ DESTINATION lib/udev/rules.d)
install(DIRECTORY packaging/modprobe/ DESTINATION lib/modprobe.d)
install(DIRECTORY packaging/monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/poolfs)
install(FILES README.md CHANGELOG.md LICENSE TYPE DOC)
install(DIRECTORY docs examples TYPE DOC)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/poolfs)
install(TARGETS poolfs EXPORT poolfs-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/poolfs TYPE INCLUDE)
install(EXPORT poolfs-targets NAMESPACE poolfs:: DESTINATION ${package_directory})
write_basic_package_version_file(poolfs-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/poolfs-config.cmake ${PROJECT_BINARY_DIR}/poolfs-config-version.cmake
        DESTINATION ${package_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The poolfs project")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION utils)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS fuse3)
# Needed only to build against the library.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS
    "libexpected-dev, libfmt-dev, liblz4-dev, libsodium-dev, libspdlog-dev, libxxhash-dev, pkg-config")
include(CPack)
