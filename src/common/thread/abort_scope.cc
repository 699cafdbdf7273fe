#include "poolfs/abort_scope.h"

#include <utility>

namespace poolfs {
namespace {

thread_local const AbortScope* current_scope = nullptr;

}  // namespace

AbortScope::AbortScope(std::stop_token abort_token)
    : token_(std::move(abort_token)), outer_scope_(std::exchange(current_scope, this)) {}

AbortScope::~AbortScope() { current_scope = outer_scope_; }

const std::stop_token& AbortScope::get_current_token() {
  static const std::stop_token kEmptyToken;
  return current_scope != nullptr ? current_scope->token_ : kEmptyToken;
}

}  // namespace poolfs
