#include "server/programs.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "admission/random_key.hpp"
#include "bpf/inspection.hpp"
#include "server/tc_filter.hpp"

namespace syntick {

std::span<const uint8_t> get_server_bpf_object();

namespace kernel {
namespace {

FileDescriptor create_queue(uint32_t size) {
  return FileDescriptor(
      check_bpf_result(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "queue", 0, 0, size, nullptr), "create a queue"));
}

}  // namespace

Programs::Programs(const Settings& settings)
    : interface_index_(settings.interface_index), object_(get_server_bpf_object()) {
  const FileDescriptor queue_template = create_queue(kResultQueueSize);
  check_bpf_result(bpf_map__set_inner_map_fd(object_.get_map("queues"), queue_template.get()),
                   "define the queues");
  const auto attached_maps = open_tc_filter_maps(interface_index_);
  const bool is_restart = attached_maps.contains(kStateMapName);
  if (is_restart) {
    for (const char* name : {kStateMapName, "queues"}) object_.reuse_map(name, attached_maps.at(name).get());
  }
  object_.load();

  const uint32_t key = 0;
  check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor("settings"), &key, &settings, BPF_ANY),
                   "configure the BPF programs");
  open_queues(kFirstSynQueue + settings.syn_worker_count);
  state_ = object_.map_value<SharedState>(kStateMapName);
  if (!is_restart) state_->replay_hash_key = generate_random_key();
}

void Programs::open_queues(uint32_t queue_count) {
  const int queue_map = object_.get_map_descriptor("queues");
  std::vector<uint32_t> new_indexes;
  std::vector<int> new_queues;
  for (uint32_t index = 0; index < queue_count; ++index) {
    uint32_t map_id = 0;
    if (bpf_map_lookup_elem(queue_map, &index, &map_id) == 0) {
      queues_.emplace_back(check_bpf_result(bpf_map_get_fd_by_id(map_id), "open a queue"));
      continue;
    }
    queues_.push_back(create_queue(index < kFirstSegmentQueue ? kResultQueueSize : kFrameQueueSize));
    new_indexes.push_back(index);
    new_queues.push_back(queues_.back().get());
  }
  // In one call, because each waits for an RCU grace period.
  auto new_count = static_cast<uint32_t>(new_indexes.size());
  check_bpf_result(
      bpf_map_update_batch(queue_map, new_indexes.data(), new_queues.data(), &new_count, nullptr),
      "register the queues");
}

void Programs::attach_steering() const {
  attach_tc_filter(interface_index_, object_.get_program_descriptor("steer_packet"));
}

uint64_t Programs::get_count(Steering steering) const {
  return sum_per_cpu_counter(object_.get_map_descriptor("counters"), static_cast<uint32_t>(steering));
}

std::shared_ptr<SharedState> map_attached_state(uint32_t interface_index) {
  const auto maps = open_tc_filter_maps(interface_index);
  const auto state = maps.find(kStateMapName);
  if (state == maps.end()) return nullptr;
  return std::static_pointer_cast<SharedState>(map_bpf_array(state->second.get(), sizeof(SharedState)));
}

}  // namespace kernel
}  // namespace syntick
