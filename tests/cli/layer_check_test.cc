#include <gmock/gmock.h>

#include "support/commands.h"
#include "support/paths.h"

namespace poolfs {
namespace {

using testing::HasSubstr;

// Runs scripts/check-layers on a tree whose only file, at `path`, consists of `line`.
ProcessResult check_line(const std::string& path, const std::string& line) {
  const TemporaryDirectory root;
  return run_shell(R"(mkdir -p "$1"/{include,src} "$1/${2%/*}"; echo "$3" >"$1/$2"; "$4" "$1")",
                   {root.get_path(), path, line, get_source_directory() / "scripts/check-layers"});
}

ProcessResult check_include(const std::string& path, const std::string& header) {
  return check_line(path, "#include \"" + header + "\"");
}

TEST(LayerCheck, AcceptsTheEdgesOfTheGraph) {
  for (const auto& [path, header] : {std::pair{"src/fs/ops/rename.cc", "txn/transaction.h"},
                                     {"src/fs/ops/rename.cc", "fs/inode/inode.h"},
                                     {"src/frontend/http/server.cc", "poolfs/file_system.h"},
                                     {"src/frontend/fuse/lock/a.cc", "fs/lock/lock_queue.h"}}) {
    const ProcessResult result = check_include(path, header);
    EXPECT_EQ(result.exit_status, 0) << result.standard_output;
  }
}

TEST(LayerCheck, RejectsOtherIncludes) {
  for (const auto& [path, header] : {std::pair{"src/txn/a.h", "fs/inode/inode.h"},
                                     {"include/poolfs/types.h", "common/result.h"},
                                     {"src/fs/ops/a.cc", "admin/admin.h"},
                                     {"src/server/a.cc", "format/superblock.h"},
                                     {"src/frontend/run/server/a.cc", "frontend/fuse/a.h"},
                                     {"src/frontend/fuse/a.cc", "frontend/http/server.h"},
                                     {"src/frontend/fuse/a.cc", "fs/lock/lock_set.h"},
                                     {"src/frontend/fuse/a.cc", "txn/transaction.h"},
                                     {"src/tools/prune/a.cc", "format/words.h"},
                                     {"src/txn/a.h", "txn/../fs/inode/inode.h"},
                                     {"src/frontend/unlisted/a.cc", "common/result.h"},
                                     {"src/unlisted/a.cc", "common/result.h"}}) {
    const ProcessResult result = check_include(path, header);
    EXPECT_EQ(result.exit_status, 1) << path << " includes " << header;
    EXPECT_THAT(result.standard_output, HasSubstr(path));
  }
}

TEST(LayerCheck, OnlyTheCallerModuleReadsAnotherProcess) {
  for (const char* line : {R"(read_file("/proc/{}/maps"))", "process_vm_readv(pid)"}) {
    EXPECT_EQ(check_line("src/frontend/caller/a.cc", line).exit_status, 0);
    const ProcessResult result = check_line("src/frontend/fuse/a.cc", line);
    EXPECT_EQ(result.exit_status, 1) << line;
    EXPECT_THAT(result.standard_output, HasSubstr("only frontend/caller"));
  }
}

}  // namespace
}  // namespace poolfs
