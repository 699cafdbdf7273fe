#include "frontend/cache/action_result.h"
#include "frontend/cache/buffered_upload.h"
#include "frontend/cache/change_table.h"
#include "frontend/grpc/methods/methods.h"

namespace poolfs::rpc {
namespace {

Result<CacheRequest> find_action(Call& call, const Instance& instance, std::string_view digest,
                                 int64_t function) {
  CacheRequest request =
      TRY(instance.make_request(kActionDirectory, TRY(parse_digest(digest, function))));
  call.path = request.path.format_text();
  return request;
}

}  // namespace

// The specification lets a server ignore the requests to inline outputs.
Result<std::string> get_action_result(Call& call) {
  const MessageReader message = TRY(call.read_request());
  const Instance instance = TRY(call.open_instance(message));
  const CacheRequest request =
      TRY(find_action(call, instance, message.get_bytes(kGetActionResultActionDigest),
                      message.get_integer(kGetActionResultDigestFunction)));
  ChangeTable::Entry(call.path).wait_for_abandoned_changes();
  const AdmissionQueue::Slot slot = request.queue.acquire_slot();
  const auto buffer = BufferBudget::get_download_budget().allocate_buffer(kMaxWholeFileSize);
  ObjectReader object =
      TRY(request.store.open_object(request.caller, call.path, buffer.get_bytes()));
  if (object.get_size() > kMaxResponseSize)
    return make_error(ENOENT, "the action result exceeds {} bytes", kMaxResponseSize);
  TRY(use_output_blobs(request, instance.get_cache(), object));
  std::string result = TRY(object.read_all(request.caller));
  // HTTP and the mount can store any content under this name.
  if (!MessageReader::parse(result)) return make_error(ENOENT, "the entry is no action result");
  return result;
}

// The blobs may arrive later, since each lookup checks them.
Result<std::string> update_action_result(Call& call) {
  const MessageReader message = TRY(call.read_request());
  const Instance instance = TRY(call.open_instance(message));
  CacheRequest request =
      TRY(find_action(call, instance, message.get_bytes(kUpdateActionResultActionDigest),
                      message.get_integer(kUpdateActionResultDigestFunction)));
  const auto result = message.find_bytes(kUpdateActionResultActionResult);
  if (!result) return make_error(EINVAL, "the request has no action_result");
  TRY(MessageReader::parse(*result));
  const ChangeTable::Entry change(call.path, std::bind_front(&Call::is_abandoned, &call));
  change.wait_for_abandoned_changes();
  request.caller.check_admission =
      [&call, check_token = request.caller.check_admission](bool may_wait) -> Result<void> {
    if (call.is_abandoned()) return make_error(ECONNABORTED, "the client has cancelled the call");
    return check_token(may_wait);
  };
  BufferedUpload upload(std::move(request), result->size(), {});
  TRY(upload.append_data(view_as_bytes(*result)));
  TRY(upload.commit_object());
  return std::string(*result);
}

}  // namespace poolfs::rpc
