#include "tools/bench/patterns/object_content.h"

#include <xxhash.h>

#include <cstring>

namespace poolfs::bench {
namespace {

struct Header {
  Writer writer;
  uint64_t version = 0;
  uint64_t size = 0;
};

// The body is an arithmetic sequence of words, which vector instructions produce at memory speed.
using WordPair = uint64_t __attribute__((vector_size(16)));
constexpr uint64_t kWordStep = 0x9e3779b97f4a7c15;
constexpr WordPair kPairStep = {2 * kWordStep, 2 * kWordStep};
static_assert(sizeof(Header) + sizeof(WordPair) <= kMinObjectSize);

WordPair get_first_pair(const Header& header, std::string_view name) {
  const uint64_t seed =
      XXH3_64bits_withSeed(name.data(), name.size(), XXH3_64bits(&header, sizeof(header)));
  return WordPair{seed, seed + kWordStep};
}

bool is_body_intact(std::span<const std::byte> body, WordPair expected) {
  const size_t pair_count = body.size() / sizeof(WordPair);
  WordPair difference = {0, 0};
#pragma GCC unroll 4
  for (size_t index = 0; index < pair_count; ++index) {
    WordPair actual;
    std::memcpy(&actual, body.data() + index * sizeof(WordPair), sizeof(actual));
    difference |= actual ^ expected;
    expected += kPairStep;
  }
  const WordPair last_pair = expected;
  const auto tail = body.subspan(pair_count * sizeof(WordPair));
  return (difference[0] | difference[1]) == 0 &&
         std::memcmp(tail.data(), &last_pair, tail.size()) == 0;
}

}  // namespace

void fill_object(std::span<std::byte> content, std::string_view name, const Writer& writer,
                 uint64_t version) {
  const Header header{writer, version, content.size()};
  std::memcpy(content.data(), &header, sizeof(header));
  const auto body = content.subspan(sizeof(header));
  const size_t pair_count = body.size() / sizeof(WordPair);
  WordPair pair = get_first_pair(header, name);
#pragma GCC unroll 4
  for (size_t index = 0; index < pair_count; ++index) {
    std::memcpy(body.data() + index * sizeof(WordPair), &pair, sizeof(pair));
    pair += kPairStep;
  }
  const WordPair last_pair = pair;
  const auto tail = body.subspan(pair_count * sizeof(WordPair));
  std::memcpy(tail.data(), &last_pair, tail.size());
}

Result<Writer> verify_object(std::span<const std::byte> content, std::string_view name) {
  if (content.size() < kMinObjectSize) {
    return make_error(EBADMSG, "{}: read {} bytes, fewer than any object has", name,
                      content.size());
  }
  Header header;
  std::memcpy(&header, content.data(), sizeof(header));
  const bool is_intact =
      is_body_intact(content.subspan(sizeof(header)), get_first_pair(header, name));
  if (header.size != content.size()) {
    return make_error(EBADMSG, "{}: read {} bytes, but the header says {}", name, content.size(),
                      header.size);
  }
  if (!is_intact) {
    return make_error(EBADMSG, "{}: the {} bytes read were not written under this name", name,
                      content.size());
  }
  return header.writer;
}

}  // namespace poolfs::bench
