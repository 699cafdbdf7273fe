#include "tools/bench/patterns/distributions.h"

#include <algorithm>
#include <cmath>

#include "common/units.h"
#include "tools/bench/patterns/object_content.h"

namespace poolfs::bench {
namespace {

// Every client holds a buffer of the largest object size.
constexpr uint64_t kMaxObjectSize = uint64_t{256} << 20;

}  // namespace

uint64_t sample_zipf_rank(uint64_t count, double uniform, double exponent) {
  const auto end = static_cast<double>(count + 1);
  const double power = 1 - exponent;
  const double position = std::abs(power) < 1e-6
                              ? std::pow(end, uniform)
                              : std::pow(1 + uniform * (std::pow(end, power) - 1), 1 / power);
  return std::clamp<uint64_t>(static_cast<uint64_t>(position), 1, count) - 1;
}

// The 50th, 90th and 99th percentiles are measured. The other points reproduce the measured mean.
Result<SizeDistribution> SizeDistribution::parse(std::string_view text) {
  if (text == "small") {  // Debian's static libraries: mean 11 kB.
    return SizeDistribution({{0, 600}, {0.5, 3.3e3}, {0.9, 18e3}, {0.99, 85e3}, {1, 680e3}});
  }
  if (text == "medium") {  // LLVM 14: mean 104 kB.
    return SizeDistribution(
        {{0, 2e3}, {0.5, 37e3}, {0.9, 227e3}, {0.95, 350e3}, {0.99, 1.1e6}, {1, 2.2e6}});
  }
  if (text == "large") {  // CPython with debug information: mean 389 kB.
    return SizeDistribution(
        {{0, 7e3}, {0.5, 297e3}, {0.9, 781e3}, {0.95, 1e6}, {0.99, 3.1e6}, {1, 4e6}});
  }
  if (text == "build") {  // An estimate for all outputs of a build: median 4 kB, mean 60 kB.
    return SizeDistribution(
        {{0, 100}, {0.5, 4e3}, {0.9, 50e3}, {0.99, 600e3}, {0.999, 4.5e6}, {1, 35e6}});
  }
  const Result<uint64_t> size = parse_size(text);
  if (!size || *size < kMinObjectSize || *size > kMaxObjectSize) {
    return make_error(EINVAL, "'{}' is not small, medium, large, build or a size from {} to {}",
                      text, format_size(kMinObjectSize), format_size(kMaxObjectSize));
  }
  return SizeDistribution({{0, static_cast<double>(*size)}, {1, static_cast<double>(*size)}});
}

uint64_t SizeDistribution::sample_size(double uniform) const {
  size_t index = 1;
  while (quantiles_[index].fraction < uniform) ++index;
  const Quantile& lower = quantiles_[index - 1];
  const Quantile& upper = quantiles_[index];
  const double position = (uniform - lower.fraction) / (upper.fraction - lower.fraction);
  const double size = lower.size * std::pow(upper.size / lower.size, position);
  return static_cast<uint64_t>(std::min(size, upper.size));
}

}  // namespace poolfs::bench
