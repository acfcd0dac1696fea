#include "fleet/nodes/status_client.hpp"

#include <algorithm>
#include <deque>
#include <system_error>

#include <fmt/core.h>

#include "base/capabilities.hpp"
#include "base/clock.hpp"
#include "keyring/hex.hpp"
#include "keyring/http_transfer.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxStatusSize = size_t{320} * 1024;
constexpr size_t kStartGroupSize = 16;

struct StatusQuery {
  StatusQuery(const InventoryNode& node, const std::string& nonce, std::optional<uint64_t> probe_index,
              long timeout_ms)
      : transfer(fmt::format("http://{}/status?nonce={}{}", node.admin, nonce,
                             probe_index ? fmt::format("&probe_index={}", *probe_index) : ""),
                 "http", timeout_ms, kMaxStatusSize),
        status{.node = node, .report = {.name = node.name}} {
    transfer.set_option(CURLOPT_PRIVATE, this);
    transfer.set_option(CURLOPT_FORBID_REUSE, 1L);
  }

  HttpTransfer transfer;
  NodeStatus status;
  CURLcode result = CURLE_FAILED_INIT;
};

class StatusRound {
 public:
  StatusRound(std::span<const InventoryNode> nodes, std::span<const std::optional<uint64_t>> probe_indexes,
              long timeout_ms, std::span<const long> node_timeouts_ms) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      queries_.emplace_back(nodes[index], nonce_,
                            index < probe_indexes.size() ? probe_indexes[index] : std::nullopt,
                            index < node_timeouts_ms.size() ? node_timeouts_ms[index] : timeout_ms);
    }
  }

  // Starts the requests in small groups. A reply that waits for this thread to handle hundreds of others
  // would widen the bounds on its node's clock offset (journal/fleet-status.md).
  void run_transfers() {
    size_t started_count = 0;
    while (started_count < queries_.size()) {
      const size_t end_index = std::min(started_count + kStartGroupSize, queries_.size());
      while (started_count < end_index) start_transfer(queries_[started_count++]);
      if (advance_transfers() > 0) wait_for_sockets(1);
    }
    while (advance_transfers() > 0) wait_for_sockets(100);
  }

  // Runs after all transfers, so that parsing does not widen the bounds on clock offsets.
  std::vector<NodeStatus> take_statuses(std::span<const StatusKey> keys) {
    std::vector<NodeStatus> statuses;
    for (StatusQuery& query : queries_) {
      NodeStatus& status = statuses.emplace_back(std::move(query.status));
      try {
        const std::string body = query.transfer.take_body(query.result);
        parse_status_body(body, status);
        status.report.authenticated_keys =
            verify_status(keys, {.nonce = nonce_, .admin_address = status.node.local_admin, .body = body},
                          query.transfer.get_header(kStatusMacHeader));
      } catch (const std::runtime_error& error) {
        status.report.error = error.what();
        const auto* system_error = dynamic_cast<const std::system_error*>(&error);
        status.is_connection_refused = system_error && system_error->code() == std::errc::connection_refused;
        curl_off_t connect_time_us = 0;
        curl_easy_getinfo(query.transfer.get_handle(), CURLINFO_CONNECT_TIME_T, &connect_time_us);
        status.is_process_stopped = status.is_connection_refused ||
                                    (query.result == CURLE_OPERATION_TIMEDOUT && connect_time_us != 0);
      }
    }
    return statuses;
  }

 private:
  static void check_result(CURLMcode code) {
    if (code != CURLM_OK)
      throw std::runtime_error(fmt::format("libcurl failed: {}", curl_multi_strerror(code)));
  }

  int64_t get_time_ms() const { return get_monotonic_ms() + wall_clock_offset_ms_; }

  void start_transfer(StatusQuery& query) {
    query.status.report.request_time_ms = get_time_ms();
    check_result(curl_multi_add_handle(multi_.get(), query.transfer.get_handle()));
  }

  void wait_for_sockets(int timeout_ms) {
    check_result(curl_multi_poll(multi_.get(), nullptr, 0, timeout_ms, nullptr));
  }

  // Returns the number of unfinished transfers.
  int advance_transfers() {
    int running_count = 0;
    check_result(curl_multi_perform(multi_.get(), &running_count));
    int message_count = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &message_count)) {
      StatusQuery* query = nullptr;
      curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &query);
      query->result = message->data.result;
      query->status.report.reply_time_ms = get_time_ms();
      check_result(curl_multi_remove_handle(multi_.get(), message->easy_handle));
    }
    return running_count;
  }

  const std::string nonce_ = generate_identifier();
  // Fixed for the round, so that a step of this machine's clock cannot look like skew between nodes.
  const int64_t wall_clock_offset_ms_ = get_unix_time_ms() - get_monotonic_ms();
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(), curl_multi_cleanup};
  std::deque<StatusQuery> queries_;
};

}  // namespace

std::vector<NodeStatus> fetch_statuses(std::span<const InventoryNode> nodes, std::span<const StatusKey> keys,
                                       long timeout_ms,
                                       std::span<const std::optional<uint64_t>> probe_indexes,
                                       std::span<const long> node_timeouts_ms) {
  raise_file_limit();  // every node may need a socket at the same time
  StatusRound round(nodes, probe_indexes, timeout_ms, node_timeouts_ms);
  round.run_transfers();
  return round.take_statuses(keys);
}

std::string relay_probes(const InventoryNode& filter, std::span<const std::vector<uint8_t>> packets,
                         long timeout_ms) try {
  std::vector<std::string> texts;
  std::ranges::transform(packets, std::back_inserter(texts), format_hex);
  HttpTransfer transfer(fmt::format("http://{}/relay?packets={}", filter.admin, fmt::join(texts, ",")),
                        "http", timeout_ms, kMaxStatusSize);
  transfer.take_body(curl_easy_perform(transfer.get_handle()));
  return "";
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace syntick
