#include "host/host_name.h"

#include <unistd.h>
#include <xxhash.h>

#include <cstring>

#include "format/words.h"

namespace poolfs {
namespace {

using HostName = decltype(HostInfo::host_name);

}  // namespace

uint32_t compute_host_id(std::string_view host_name) {
  return XXH32(host_name.data(), host_name.size(), 0);
}

std::string get_own_host_name() {
  HostName name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// A torn copy of a name has another ID, so the copies need no validation.
Result<std::string> find_host_name(ReconnectingConnection& connection, uint32_t host_id) {
  const Layout& layout = connection.get_layout();
  std::vector<HostName> names(layout.get_geometry().max_hosts);
  std::vector<PoolOperation> reads;
  for (uint32_t index = 0; index < names.size(); ++index) {
    const PoolOffset offset =
        layout.get_host_info(HostIndex{index}) + offsetof(HostInfo, host_name);
    reads.push_back(PoolOperation::make_read(offset, get_writable_bytes(names[index])));
  }
  TRY(connection.execute_reads(reads));
  for (const HostName& characters : names) {
    const std::string_view name(characters.data(), strnlen(characters.data(), characters.size()));
    if (compute_host_id(name) == host_id) return std::string(name);
  }
  return "";
}

}  // namespace poolfs
