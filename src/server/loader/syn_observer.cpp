#include "server/loader/syn_observer.hpp"

#include <bpf/bpf.h>
#include <netinet/in.h>
#include <systemd/sd-daemon.h>

#include <linux/filter.h>
#include <linux/netfilter_ipv4.h>

#include <cstring>

#include "base/endpoint.hpp"
#include "base/system_call.hpp"
#include "bpf/links.hpp"
#include "server/abi/self_test_flow.hpp"

namespace syntick {

std::span<const uint8_t> get_netfilter_bpf_object();

namespace server {
namespace {

// It takes both families, discards every segment, and has an address that the host does not have.
FileDescriptor create_listener() {
  FileDescriptor listener(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const bool has_ipv6 = listener.is_open() || errno != EAFNOSUPPORT;
  if (!has_ipv6) listener = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto check_step = [](int result) {
    check_system_call(result, "cannot create the SYN observer's listener");
  };
  check_step(listener.get());
  sock_filter discard{BPF_RET | BPF_K, 0, 0, 0};
  set_socket_option(listener.get(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &discard});
  set_socket_option(listener.get(), IPPROTO_IP, IP_FREEBIND, 1);
  if (has_ipv6) set_socket_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  const Address address = get_self_test_address(true);
  const SocketAddress ipv4_address({address, 0});
  sockaddr_in6 mapped_address{AF_INET6, 0, 0, {}, 0};
  std::memcpy(&mapped_address.sin6_addr, address.words, sizeof(address));
  check_step(has_ipv6
                 ? bind(listener.get(), reinterpret_cast<sockaddr*>(&mapped_address), sizeof(mapped_address))
                 : bind(listener.get(), ipv4_address.get(), ipv4_address.get_size()));
  check_step(listen(listener.get(), 0));
  return listener;
}

}  // namespace

SynObserver::SynObserver(const BpfObject& steering_object, const SipKey& hash_key)
    : object_(get_netfilter_bpf_object()) {
  // The store keeps the earlier process's observer, which works until the steering program is replaced.
  for (int count = sd_listen_fds(true); count > 0; --count) close(SD_LISTEN_FDS_START + count - 1);
  for (const char* name : {"syn_verdicts", "observer_socks", "rewritten_syns"})
    object_.reuse_map(name, steering_object.get_map_descriptor(name));
  declare_netfilter_programs(object_);
  object_.load();
  *object_.map_value<SipKey>("syn_hash_key") = hash_key;
  restore_sockets();
}

int SynObserver::attach_programs(bool is_ipv4) {
  const auto link_program = [&](const char* name, uint32_t hook, int first_priority, int step) {
    return first_priority +
           step * find_free_priority([&](int offset) {
             links_.push_back(link_to_netfilter(object_.get_program_descriptor(name), is_ipv4, hook,
                                                first_priority + step * offset));
           });
  };
  if (links_.empty())
    links_.push_back(link_to_socket_lookup(object_.get_program_descriptor("syntick_absorb")));
  link_program("syntick_tracked", NF_INET_PRE_ROUTING, NF_IP_PRI_CONNTRACK + 1, 1);
  // It follows every rule. After a rollback, 0.3.0 needs the 32 priorities above it while it is still stored.
  const int priority = link_program("syntick_input", NF_INET_LOCAL_IN, INT32_MAX - 64, -1);
  is_attached_[is_ipv4] = true;
  is_stored_ = false;
  return priority;
}

void SynObserver::restore_sockets() {
  for (const ObserverSocket key : {kSynListener, kProcessSocket}) {
    int is_listening = 0;
    socklen_t size = sizeof(is_listening);
    getsockopt(sockets_[key].get(), SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &size);
    if (is_listening) continue;
    FileDescriptor listener = create_listener();
    const uint64_t descriptor = listener.get();
    check_bpf_result(
        bpf_map_update_elem(object_.get_map_descriptor("observer_socks"), &key, &descriptor, BPF_ANY),
        "register the SYN observer's listener");
    sockets_[key] = std::move(listener);
    is_stored_ = false;
  }
}

void SynObserver::store_descriptors() {
  if (std::exchange(is_stored_, true)) return;
  std::vector<int> descriptors{sockets_[kSynListener].get()};
  for (const FileDescriptor& link : links_) descriptors.push_back(link.get());
  sd_notify(0, "FDSTOREREMOVE=1\nFDNAME=observer");
  sd_pid_notify_with_fds(0, 0, "FDSTORE=1\nFDNAME=observer\nFDPOLL=0", descriptors.data(),
                         descriptors.size());
}

}  // namespace server
}  // namespace syntick
