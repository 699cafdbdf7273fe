#include "frontend/grpc/protocol/message.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace poolfs::rpc {
namespace {

using protozero::pbf_reader;
using protozero::pbf_wire_type;

std::string_view take_bytes(pbf_reader& reader) {
  const protozero::data_view view = reader.get_view();
  return {view.data(), view.size()};
}

}  // namespace

// No later pass over the same bytes throws.
Result<MessageReader> MessageReader::parse(std::string_view bytes) try {
  for (pbf_reader reader(bytes.data(), bytes.size()); reader.next();) reader.skip();
  return MessageReader(bytes);
} catch (const protozero::exception& error) {
  return make_error(EINVAL, "a message is no protocol buffer: {}", error.what());
}

std::optional<std::string_view> MessageReader::find_bytes(Field field) const {
  std::optional<std::string_view> value;
  pbf_reader reader(bytes_.data(), bytes_.size());
  while (reader.next(field, pbf_wire_type::length_delimited)) value = take_bytes(reader);
  return value;
}

int64_t MessageReader::get_integer(Field field) const {
  int64_t value = 0;
  pbf_reader reader(bytes_.data(), bytes_.size());
  while (reader.next(field, pbf_wire_type::varint)) value = reader.get_int64();
  return value;
}

Result<std::vector<std::string_view>> MessageReader::list_bytes(Field field,
                                                                size_t max_count) const {
  std::vector<std::string_view> values;
  pbf_reader reader(bytes_.data(), bytes_.size());
  while (reader.next(field, pbf_wire_type::length_delimited)) {
    if (values.size() == max_count)
      return make_error(EINVAL, "a list in a message has more than {} elements", max_count);
    values.push_back(take_bytes(reader));
  }
  return values;
}

bool MessageReader::has_small_integer(Field field, int64_t value) const {
  for (pbf_reader reader(bytes_.data(), bytes_.size()); reader.next(field);) {
    if (reader.wire_type() == pbf_wire_type::varint) {
      if (reader.get_int64() == value) return true;
    } else if (reader.wire_type() == pbf_wire_type::length_delimited) {
      if (take_bytes(reader).find(static_cast<char>(value)) != std::string_view::npos) return true;
    } else {
      reader.skip();
    }
  }
  return false;
}

MessageWriter& MessageWriter::add_bytes(Field field, std::string_view bytes) {
  protozero::pbf_writer(bytes_).add_bytes(field, bytes.data(), bytes.size());
  return *this;
}

MessageWriter& MessageWriter::add_integer(Field field, int64_t value) {
  protozero::pbf_writer(bytes_).add_int64(field, value);
  return *this;
}

}  // namespace poolfs::rpc
