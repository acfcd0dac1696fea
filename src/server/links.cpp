#include "server/links.hpp"

#include <bpf/bpf.h>
#include <fcntl.h>

#include "base/system_call.hpp"
#include "bpf/object.hpp"

namespace syntick::server {

FileDescriptor link_to_socket_lookup(int program) {
  const FileDescriptor network_namespace(check_system_call(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC),
                                                           "cannot open the network namespace"));
  return FileDescriptor(
      check_bpf_result(bpf_link_create(program, network_namespace.get(), BPF_SK_LOOKUP, nullptr),
                       "attach the socket lookup program"));
}

}  // namespace syntick::server
