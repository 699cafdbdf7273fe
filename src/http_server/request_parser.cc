#include "http_server/request_parser.h"

#include <strings.h>

#include <array>
#include <boost/beast/http/basic_parser.hpp>

#include "common/text.h"

namespace poolfs::http {
namespace {

namespace beast = boost::beast;

// Only the first header with each of these names would be read.
constexpr std::array<std::string_view, 7> kUniqueNames = {
    "Content-Length", "Transfer-Encoding", "Content-Encoding", "Host",
    "If-Match",       "If-None-Match",     "Content-Range"};

std::string_view convert_text(beast::string_view text) { return {text.data(), text.size()}; }

// Returns the offset behind the first empty line after `offset`, or 0.
size_t find_head_end(std::string_view text, size_t offset) {
  while ((offset = text.find('\n', offset)) != std::string_view::npos) {
    const std::string_view rest = text.substr(++offset);
    if (rest.starts_with("\r\n")) return offset + 2;
    if (rest.starts_with('\n')) return offset + 1;
  }
  return 0;
}

}  // namespace

class RequestParser::BeastParser : public beast::http::basic_parser<true> {
 public:
  explicit BeastParser(RequestHead& head) : head_(head) {
    // copy_head() may add a byte to each line.
    header_limit(2 * kMaxHeadSize);
    body_limit(UINT64_MAX);
  }

  Result<std::string_view> parse_input(std::string_view& input) {
    beast::error_code error;
    content_ = {};
    input.remove_prefix(put(boost::asio::const_buffer(input.data(), input.size()), error));
    if (!error || error == beast::http::error::need_more) return content_;
    return make_error(EBADMSG, "the request is malformed: {}", error.message());
  }

  uint64_t get_pending_content_size() const {
    return chunked() ? remaining_chunk_size_ : content_length_remaining().value_or(0);
  }

 private:
  using Text = beast::string_view;
  using ErrorCode = beast::error_code;

  void on_request_impl(beast::http::verb, Text method, Text target, int version,
                       ErrorCode&) override {
    head_.method = convert_text(method);
    head_.query = convert_text(target);
    head_.target = take_field(head_.query, '?');
    head_.is_http_1_0 = version == 10;
  }
  void on_field_impl(beast::http::field, Text name, Text value, ErrorCode&) override {
    // Trailers are ignored.
    if (!is_header_done()) head_.headers.push_back({convert_text(name), convert_text(value)});
  }
  size_t on_body_impl(Text content, ErrorCode&) override {
    content_ = convert_text(content);
    return content.size();
  }
  void on_chunk_header_impl(uint64_t size, Text, ErrorCode&) override {
    remaining_chunk_size_ = size;
  }
  size_t on_chunk_body_impl(uint64_t, Text content, ErrorCode& error) override {
    remaining_chunk_size_ -= content.size();
    return on_body_impl(content, error);
  }
  void on_response_impl(int, Text, int, ErrorCode&) override {}
  void on_header_impl(ErrorCode&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}

  RequestHead& head_;
  std::string_view content_;
  uint64_t remaining_chunk_size_ = 0;
};

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left.empty() || strncasecmp(left.data(), right.data(), left.size()) == 0);
}

std::optional<std::string_view> RequestHead::find_header(std::string_view name) const {
  for (const Header& header : headers) {
    if (equals_ignoring_case(header.name, name)) return header.value;
  }
  return std::nullopt;
}

RequestParser::RequestParser() : parser_(std::make_unique<std::optional<BeastParser>>()) {}
RequestParser::~RequestParser() = default;

Result<bool> RequestParser::parse_head(std::string_view& input) {
  while (input.starts_with("\r\n") || input.starts_with('\n'))
    input.remove_prefix(input.find('\n') + 1);
  const size_t size = find_head_end(input.substr(0, kMaxHeadSize), searched_size_);
  if (size == 0) {
    if (input.size() >= kMaxHeadSize)
      return make_error(EMSGSIZE, "the head of the request exceeds {} bytes", kMaxHeadSize);
    searched_size_ = std::max<size_t>(input.size(), 2) - 2;
    return false;
  }
  searched_size_ = 0;
  TRY(copy_head(input.substr(0, size)));
  input.remove_prefix(size);

  head_.headers.clear();
  BeastParser& parser = parser_->emplace(head_);
  std::string_view text = head_text_;
  TRY(parser.parse_input(text));
  if (!parser.is_header_done() || !text.empty())
    return make_error(EBADMSG, "the head of the request is malformed");
  head_.content_length = std::nullopt;
  if (const auto length = parser.content_length()) head_.content_length = *length;
  head_.is_chunked = parser.chunked();
  head_.allows_keep_alive = parser.keep_alive() && !(head_.is_http_1_0 && head_.is_chunked);
  TRY(check_headers());
  return true;
}

// RFC 9112 lets a server accept bare line feeds, and repeated spaces in the request line. Beast
// accepts neither, but it accepts folded headers.
Result<void> RequestParser::copy_head(std::string_view head) {
  head_text_.clear();
  const bool has_carriage_returns = head.ends_with("\r\n");
  for (bool is_request_line = true; !head.empty(); is_request_line = false) {
    const size_t size = head.find('\n');
    std::string_view line = head.substr(0, size);
    head.remove_prefix(size + 1);
    if (line.ends_with('\r') != has_carriage_returns)
      return make_error(EBADMSG, "the request has mixed line ends");
    if (line.starts_with(' ') || line.starts_with('\t'))
      return make_error(EBADMSG, "the request has a header that continues on a second line");
    for (size_t offset = 0; is_request_line && (offset = line.find("  ")) != std::string::npos;) {
      head_text_ += line.substr(0, offset);
      line.remove_prefix(offset + 1);
    }
    head_text_.append(line).append(has_carriage_returns ? "\n" : "\r\n");
  }
  return {};
}

Result<void> RequestParser::check_headers() const {
  std::array<bool, kUniqueNames.size()> is_present{};
  for (const RequestHead::Header& header : head_.headers) {
    for (size_t index = 0; index < kUniqueNames.size(); ++index) {
      if (equals_ignoring_case(header.name, kUniqueNames[index]) &&
          std::exchange(is_present[index], true)) {
        return make_error(EBADMSG, "header '{}' is repeated", header.name);
      }
    }
  }
  const auto length = head_.find_header("Content-Length");
  if (length && length->find(',') != std::string_view::npos)
    return make_error(EBADMSG, "Content-Length must be one number");
  const auto coding = head_.find_header("Transfer-Encoding");
  if (coding && (length || !equals_ignoring_case(*coding, "chunked")))
    return make_error(EBADMSG, "Transfer-Encoding must be chunked, and excludes Content-Length");
  return {};
}

Result<std::string_view> RequestParser::parse_body(std::string_view& input) {
  return (*parser_)->parse_input(input);
}

bool RequestParser::is_request_complete() const { return (*parser_)->is_done(); }

uint64_t RequestParser::get_pending_content_size() const {
  return (*parser_)->get_pending_content_size();
}

}  // namespace poolfs::http
