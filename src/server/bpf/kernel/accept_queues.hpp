// Finds out whether a completion may have met a full accept queue.
#pragma once

#include "server/bpf/kernel/hooks.hpp"

namespace syntick::server {

// The application may have accepted some connections since the queue was full.
SYNTICK_INLINE bool is_half_full(const tcp_sock* listener) {
  return is_accept_queue_above(listener, kWholeQueue / 2);
}

// TCP selects from a SO_REUSEPORT group again, and for a wildcard address with another hash than a lookup, so
// any member may get the connection.
SYNTICK_INLINE bool is_true_of_any_member(const tcp_sock* listener, auto predicate) {
  constexpr uint64_t kMaxMemberCount = 512;
  const sock_reuseport* group = SYNTICK_READ_KERNEL(reinterpret_cast<const sock*>(listener)->sk_reuseport_cb);
  if (group == nullptr) return predicate(listener);
  const uint64_t count = SYNTICK_READ_KERNEL(group->num_socks);
  sock* const* members = SYNTICK_READ_KERNEL(group->socks);
  for (uint64_t index = 0; index < kMaxMemberCount && make_opaque(index) < count; ++index) {
    if (predicate(SYNTICK_CAST_KERNEL(tcp_sock, read_kernel_pointer(members + index)))) return true;
  }
  return false;
}

SYNTICK_INLINE bool may_have_overflowed(const tcp_sock* listener) {
  return is_true_of_any_member(
      listener, [](const tcp_sock* member) __attribute__((always_inline)) { return is_half_full(member); });
}

SYNTICK_BPF_FUNCTION int has_member_with_room(uint64_t listener_address, uint32_t limit) {
  return is_true_of_any_member(SYNTICK_CAST_KERNEL(tcp_sock, reinterpret_cast<const void*>(listener_address)),
                               [limit](const tcp_sock* member) __attribute__((always_inline)) {
                                 return !is_accept_queue_above(member, limit);
                               });
}

// A lookup has no packet, so it ignores the program that selects TCP's member.
SYNTICK_INLINE bool has_selector(const tcp_sock* listener) {
  const sock_reuseport* group = SYNTICK_READ_KERNEL(reinterpret_cast<const sock*>(listener)->sk_reuseport_cb);
  return group != nullptr && SYNTICK_READ_KERNEL(group->prog) != nullptr;
}

// True if every member that TCP may select is beyond `limit`, as for is_accept_queue_above().
SYNTICK_INLINE bool are_accept_queues_full(const tcp_sock* listener, uint32_t limit = kWholeQueue) {
  if (!is_accept_queue_above(listener, limit)) return false;
  if (SYNTICK_READ_KERNEL(reinterpret_cast<const sock_common*>(listener)->skc_rcv_saddr) != 0 &&
      !has_selector(listener))
    return true;
  // The verifier takes the copy for a number.
  return !has_member_with_room(reinterpret_cast<uint64_t>(copy_from_kernel(listener)), limit);
}

}  // namespace syntick::server
