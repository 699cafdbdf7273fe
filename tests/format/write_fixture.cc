// Writes the sample pool and its manifest into the source tree.
#include "damage/pool_editor.h"
#include "damage/sample_pool.h"
#include "format/superblock.h"
#include "manifest.h"
#include "support/commands.h"

int main() {
  using namespace poolfs;
  using namespace poolfs::test;
  const auto pool = std::make_shared<BufferPool>(make_sample_pool());
  // The only bytes that depend on the machine that writes the fixture.
  const PoolEditor editor(*pool);
  for (const HostIndex host : {HostIndex{0}, HostIndex{1}}) {
    auto& info = editor.get_object<HostInfo>(editor.get_layout().get_host_info(host));
    info = {.incarnation = info.incarnation, .pid = 1, .host_name = {"fixture"}};
  }
  const std::filesystem::path path = get_fixture_path(kFormatVersion, "pool");
  write_file(path, {reinterpret_cast<const char*>(pool->get_bytes().data()), pool->get_size()});
  run_shell_checked("gzip --best --no-name --force \"$1\"", {path});
  write_file(get_fixture_path(kFormatVersion, "manifest"), describe_pool(pool));
}
