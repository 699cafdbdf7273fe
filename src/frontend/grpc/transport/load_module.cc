#include "frontend/grpc/transport/load_module.h"

#include <dlfcn.h>

#include "common/os/module_path.h"

namespace poolfs::rpc {

Result<const TransportModule*> load_transport_module() {
  const std::string path = TRY(find_module_path("libpoolfs-grpc.so"));
  void* library = dlopen(path.c_str(), RTLD_NOW);
  const void* symbol = library != nullptr ? dlsym(library, kModuleSymbol) : nullptr;
  if (symbol == nullptr) return make_error(ELIBACC, "cannot load the gRPC module: {}", dlerror());
  return static_cast<const TransportModule*>(symbol);
}

}  // namespace poolfs::rpc
