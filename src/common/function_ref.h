#pragma once

#include <memory>
#include <type_traits>
#include <utility>

namespace poolfs {

template <typename Signature>
class FunctionRef;

// A reference to a callable object, like std::function_ref of C++26. It allocates nothing, and the
// object must outlive it.
template <typename Return, typename... Arguments>
class FunctionRef<Return(Arguments...)> {
 public:
  template <typename Function>
  requires(!std::is_same_v<std::remove_const_t<Function>, FunctionRef>)
      FunctionRef(Function& function)  // NOLINT(google-explicit-constructor)
      : function_(std::addressof(function)),
        call_([](const void* object, Arguments... arguments) -> Return {
          auto& callable = *static_cast<Function*>(const_cast<void*>(object));
          return callable(std::forward<Arguments>(arguments)...);
        }) {}

  Return operator()(Arguments... arguments) const {
    return call_(function_, std::forward<Arguments>(arguments)...);
  }

 private:
  const void* function_;
  Return (*call_)(const void*, Arguments...);
};

}  // namespace poolfs
