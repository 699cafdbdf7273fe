#include "tools/bench/workload.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <sstream>

#include "frontend/grpc/client/cache_client.h"

namespace poolfs::bench {

Result<OperationMix> parse_operation_mix(std::string_view text) {
  OperationMix mix{};
  std::istringstream terms{std::string(text)};
  for (std::string term; std::getline(terms >> std::ws, term, ',');) {
    const size_t separator = term.find('=');
    const auto index = static_cast<size_t>(
        std::ranges::find(kOperationNames, term.substr(0, separator)) - kOperationNames.begin());
    if (separator == std::string::npos || index >= mix.size()) {
      return make_error(EINVAL, "'{}' is not publish, race, create, hit or miss with =WEIGHT",
                        term);
    }
    const char* const end = term.data() + term.size();
    const auto [parsed_end, error] = std::from_chars(term.data() + separator + 1, end, mix[index]);
    if (error != std::errc() || parsed_end != end || !std::isfinite(mix[index]) || mix[index] < 0) {
      return make_error(EINVAL, "the weight in '{}' is not a non-negative number", term);
    }
  }
  if (std::reduce(mix.begin(), mix.end()) == 0) {
    return make_error(EINVAL, "'{}' gives no operation a positive weight", text);
  }
  return mix;
}

bool Workload::has_grpc_target() const {
  return std::ranges::any_of(directories, rpc::CacheClient::is_url);
}

}  // namespace poolfs::bench
