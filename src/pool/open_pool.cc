#include "poolfs/open_pool.h"

#include <sstream>

#include "pool/mapped_pool.h"
#include "pool/remote_pool.h"
#include "pool/socket_address.h"
#include "pool/striped_pool.h"

namespace poolfs {
namespace {

// Each address of the list may repeat the scheme, and may have spaces around it.
Result<std::vector<std::string>> split_server_list(const std::string& location) {
  std::vector<std::string> urls;
  std::istringstream stream(location + ',');
  for (std::string address; std::getline(stream >> std::ws, address, ',');) {
    if (address.starts_with(kTcpScheme)) address.erase(0, kTcpScheme.size());
    address.erase(address.find_last_not_of(' ') + 1);
    if (address.empty()) return make_error(EINVAL, "{}: a server of the list is empty", location);
    urls.push_back(std::string(kTcpScheme) + address);
  }
  return urls;
}

}  // namespace

Result<std::shared_ptr<Pool>> open_pool(const std::string& location, const PoolOptions& options) {
  if (!location.starts_with(kTcpScheme)) return TRY(MappedPool::open_path(location));
  const RemotePoolOptions remote_options{.token_file = options.token_file,
                                         .reconnect_timeout = options.reconnect_timeout};
  if (location.find(',') == std::string::npos) {
    return TRY(RemotePool::open_url(location, remote_options));
  }
  const TokenKey key = TRY(load_token_key(options.token_file));
  std::vector<std::shared_ptr<Pool>> members;
  for (const std::string& url : TRY(split_server_list(location))) {
    members.push_back(TRY(RemotePool::open_url(url, key, remote_options)));
  }
  return open_striped_pool(location, std::move(members));
}

}  // namespace poolfs
