#include "tools/bench/patterns/distributions.h"

#include <gmock/gmock.h>

#include <cmath>

#include "tools/bench/report/latency_histogram.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {
namespace {

constexpr int kSampleCount = 100'000;

double get_uniform_sample(int index) { return (index + 0.5) / kSampleCount; }

TEST(SizeDistributionTest, MatchesTheMeasuredObjectFiles) {
  struct Measurement {
    const char* name;
    double median, p99, mean;
  };
  for (const Measurement& expected :
       {Measurement{"small", 3.3e3, 85e3, 11e3}, Measurement{"medium", 37e3, 1.1e6, 104e3},
        Measurement{"large", 297e3, 3.1e6, 389e3}}) {
    const SizeDistribution sizes = SizeDistribution::parse(expected.name).value();
    double sum = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      sum += static_cast<double>(sizes.sample_size(get_uniform_sample(index)));
    }
    EXPECT_NEAR(sum / kSampleCount, expected.mean, 0.02 * expected.mean) << expected.name;
    EXPECT_NEAR(sizes.sample_size(0.5), expected.median, 1) << expected.name;
    EXPECT_NEAR(sizes.sample_size(0.99), expected.p99, 1) << expected.name;
  }
}

TEST(SizeDistributionTest, AcceptsOneSizeWithinTheLimits) {
  EXPECT_EQ(SizeDistribution::parse("32KiB").value().sample_size(0.3), 32768);
  for (const char* text : {"", "huge", "63", "1G"}) EXPECT_FALSE(SizeDistribution::parse(text));
}

TEST(ZipfTest, FrequencyIsInverseToRank) {
  std::vector<double> counts(100);
  for (int index = 0; index < kSampleCount; ++index) {
    ++counts.at(sample_zipf_rank(counts.size(), get_uniform_sample(index)));
  }
  EXPECT_NEAR(counts[9] / counts[99], 10, 0.5);
  EXPECT_EQ(sample_zipf_rank(1, std::nextafter(1.0, 0.0)), 0);
}

TEST(ZipfTest, FrequencyFollowsTheExponent) {
  for (const double exponent : {0.0, 0.9, 1.2}) {
    std::vector<double> counts(100);
    for (int index = 0; index < kSampleCount; ++index) {
      ++counts.at(sample_zipf_rank(counts.size(), get_uniform_sample(index), exponent));
    }
    EXPECT_NEAR(std::log10(counts[9] / counts[99]), exponent, 0.04);
  }
}

TEST(OperationMixTest, ParsesWeights) {
  EXPECT_THAT(parse_operation_mix("hit=2.5, publish=1").value(),
              testing::ElementsAre(1, 0, 0, 2.5, 0));
  for (const char* text : {"", "hit", "hit=", "hit=-1", "hit=0", "hit=1x", "hit=nan", "evict=1"}) {
    EXPECT_FALSE(parse_operation_mix(text)) << text;
  }
}

TEST(LatencyHistogramTest, QuantilesAreWithinThePrecision) {
  LatencyHistogram even;
  LatencyHistogram odd;
  EXPECT_EQ(even.get_quantile_microseconds(0.5), 0);
  for (int value = 1; value <= kSampleCount; ++value) {
    (value % 2 == 0 ? even : odd).record_latency(std::chrono::microseconds(value));
  }
  odd.merge_from(even);
  EXPECT_EQ(odd.get_count(), kSampleCount);
  EXPECT_EQ(odd.get_quantile_microseconds(1), kSampleCount);
  for (const double fraction : {0.0001, 0.5, 0.99, 0.999}) {
    const double expected = fraction * kSampleCount;
    EXPECT_GE(odd.get_quantile_microseconds(fraction), expected);
    EXPECT_LE(odd.get_quantile_microseconds(fraction), expected * (1 + 1.0 / 64));
  }
}

}  // namespace
}  // namespace poolfs::bench
