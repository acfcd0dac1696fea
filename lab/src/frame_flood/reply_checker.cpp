#include "frame_flood/reply_checker.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "base/services.hpp"
#include "bpf/inspection.hpp"
#include "cookie/cookie.hpp"
#include "frame_flood/replies_abi.hpp"
#include "packet/parse.hpp"

namespace syntick {
std::span<const uint8_t> get_replies_bpf_object();
}

namespace syntick::lab {
namespace {

bool has_valid_cookie(const LiveKeys& keys, const ReplySample& sample) {
  Segment syn_ack;
  if (parse_segment({reinterpret_cast<const uint8_t*>(sample.words), sizeof(sample)}, syn_ack) !=
      ParseStatus::kOk)
    return false;
  Handshake handshake{};
  return validate_completion(keys, make_completion(syn_ack), handshake);
}

}  // namespace

ReplyChecker::ReplyChecker(std::span<const Interface> interfaces, std::span<const Endpoint> services,
                           const std::string& keyring_path)
    : object_(get_replies_bpf_object()) {
  if (!keyring_path.empty()) keyring_watcher_.emplace(KeyringSourceOptions{.location = keyring_path});
  object_.set_constant(".rodata.services", make_service_set({services.begin(), services.end()}));
  object_.load();
  const int program = object_.get_program_descriptor("check_reply");
  for (const Interface& interface : interfaces) {
    links_.emplace_back(
        check_bpf_result(bpf_link_create(program, static_cast<int>(interface.index), BPF_XDP, nullptr),
                         fmt::format("attach the reply counter to {}", interface.name)));
  }
}

uint64_t ReplyChecker::count_replies() const {
  uint64_t count = 0;
  for (uint32_t index = 0; index < kReplyKindCount; ++index) count += read_count(index);
  return count;
}

nlohmann::json ReplyChecker::collect_results() {
  nlohmann::json replies;
  for (uint32_t index = 0; index < kReplyKindCount; ++index)
    replies[kReplyKindNames[index]] = read_count(index);
  if (keyring_watcher_ && keyring_watcher_->is_ready()) validate_samples();
  return {{"replies", replies},
          {"cookies", {{"valid", valid_cookie_count_}, {"invalid", invalid_cookie_count_}}}};
}

uint64_t ReplyChecker::read_count(uint32_t kind_index) const {
  return sum_per_cpu_counter(object_.get_map_descriptor("counts"), kind_index);
}

void ReplyChecker::validate_samples() {
  KeyReader key_reader = keyring_watcher_->make_reader();
  const int samples = object_.get_map_descriptor("samples");
  for (ReplySample sample{}; bpf_map_get_next_key(samples, nullptr, &sample) == 0;) {
    check_bpf_result(bpf_map_delete_elem(samples, &sample), "remove a reply sample");
    const bool is_valid = has_valid_cookie(key_reader.get_live_keys(get_unix_time_ms()), sample);
    ++(is_valid ? valid_cookie_count_ : invalid_cookie_count_);
  }
}

}  // namespace syntick::lab
