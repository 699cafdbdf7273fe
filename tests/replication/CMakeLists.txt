poolfs_add_test(replication_test PROCESSORS 2)
add_dependencies(replication_test poolfs_cli)

foreach(case HostsOfAFullPool UnchangedCommands ReplacedAndAddedMachines TruncatedFiles)
  poolfs_add_script_test(GrowthTest.${case}/durable
                         COMMAND ${PROJECT_SOURCE_DIR}/tests/durability/on-disk
                                 $<TARGET_FILE:replication_test> --gtest_filter=GrowthTest.${case}*
                         PROPERTIES PROCESSORS 2)
endforeach()
