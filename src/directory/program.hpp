// Loads and attaches the forwarding program, which outlives the process together with the directory's maps.
#pragma once

#include <map>
#include <set>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"
#include "directory/abi.hpp"

namespace syntick::directory {

class ForwardingProgram {
 public:
  // Takes over the maps and the attachments of an earlier process's program. Nothing after the constructor
  // needs more than CAP_NET_ADMIN.
  explicit ForwardingProgram(uint32_t table_size_mib);

  // Puts the program directly behind each of `steering_programs`, by interface index, and on the
  // `peer_interfaces`. Returns false while a steering program is not attached.
  bool update_attachments(const std::map<uint32_t, int>& steering_programs,
                          const std::set<uint32_t>& peer_interfaces);
  void detach_everywhere();

  DirectoryState& get_state() const { return *state_; }
  std::span<Bucket> get_buckets() const { return buckets_; }
  int get_map_descriptor(const char* name) const { return object_.get_map_descriptor(name); }
  uint64_t get_packet_count(PacketEvent event) const;

 private:
  int get_descriptor() const { return object_.get_program_descriptor("syntick_forward"); }

  BpfObject object_;
  std::shared_ptr<DirectoryState> state_;
  std::shared_ptr<Bucket[]> table_;
  std::span<Bucket> buckets_;
  std::set<uint32_t> interface_indexes_;  // to which it is attached
};

// Gives `object`, which includes directory/bpf/decisions.hpp, the maps of `program`. If that is null, it gets
// the small maps of a disabled directory. Keep the result open until the object is loaded.
[[nodiscard]] FileDescriptor define_maps(BpfObject& object, const ForwardingProgram* program);

// Both are for whichever program is attached in this network namespace, and require CAP_SYS_ADMIN.
// The first throws if this server has forwarded or received a segment of a session that is still open.
void require_no_moved_sessions();
void remove_attached_program();

}  // namespace syntick::directory
