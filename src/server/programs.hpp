// Loads the server's BPF programs for one interface.
#pragma once

#include <vector>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"
#include "server/bpf/abi.hpp"

namespace syntick::kernel {

// Takes over the queues and the replay memory of the program that is already attached, so a restart loses no
// queued handshake and forgets no connection.
class Programs {
 public:
  explicit Programs(const Settings& settings);

  void attach_steering() const;
  int get_injection_program() const { return object_.get_program_descriptor("inject_frame"); }

  int get_queue(uint32_t queue_index) const { return queues_.at(queue_index).get(); }
  SharedState& get_state() const { return *state_; }
  uint64_t get_count(Steering steering) const;

 private:
  void open_queues(uint32_t queue_count);

  uint32_t interface_index_;
  BpfObject object_;
  std::vector<FileDescriptor> queues_;
  std::shared_ptr<SharedState> state_;
};

// The state of the attached program, or null if no program of this version is attached.
std::shared_ptr<SharedState> map_attached_state(uint32_t interface_index);

}  // namespace syntick::kernel
