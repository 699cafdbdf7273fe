// The random distributions of the workload. Each is a function of a uniform sample in [0, 1).
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"

namespace poolfs::bench {

// The SplitMix64 finalizer: a bijection that spreads every input bit over the result.
inline uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline double convert_to_uniform(uint64_t random_bits) {
  return static_cast<double>(random_bits >> 11) * 0x1p-53;
}

// Returns a rank below `count`, with a probability close to proportional to (rank + 1)^-exponent.
uint64_t sample_zipf_rank(uint64_t count, double uniform, double exponent = 1);

// Object sizes, interpolated logarithmically between measured quantiles.
class SizeDistribution {
 public:
  // `text` is "small", "medium", "large", "build" or one fixed size.
  static Result<SizeDistribution> parse(std::string_view text);

  uint64_t sample_size(double uniform) const;
  uint64_t get_max_size() const { return static_cast<uint64_t>(quantiles_.back().size); }

 private:
  struct Quantile {
    double fraction;
    double size;
  };
  explicit SizeDistribution(std::vector<Quantile> quantiles) : quantiles_(std::move(quantiles)) {}

  std::vector<Quantile> quantiles_;  // Ascending, from fraction 0 to fraction 1.
};

}  // namespace poolfs::bench
