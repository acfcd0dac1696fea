// HTTP requests on non-blocking kernel sockets, one for each connection.
#pragma once

#include <deque>
#include <ostream>
#include <string>

#include "base/file_descriptor.hpp"
#include "model/population.hpp"

namespace syntick::lab {

enum class AttemptOutcome : uint16_t {
  kAnswered,
  kNotStarted,       // the client ran out of descriptors or ports
  kConnectTimeout,   // no SYN-ACK
  kResponseTimeout,  // connected, then silence
  kReset,
  kWrongResponse,
};

// Read by lab/linux/attempts.py. Delays count from `scheduled_ns`.
struct AttemptRecord {
  int64_t scheduled_ns;  // CLOCK_MONOTONIC
  float start_delay_s;
  float connect_delay_s;  // negative if it never connected
  float end_delay_s;
  AttemptOutcome outcome;
  uint8_t error_number;  // the errno of kNotStarted
  bool has_retransmitted;
};
static_assert(sizeof(AttemptRecord) == 24);

class Attempts {
 public:
  Attempts(const Population& population, std::string interface_name, std::ostream& output);

  void start_attempt(int64_t scheduled_ns, Random& random);
  // Advances every attempt whose socket is ready, and ends those that have timed out. Does not block.
  void process_events();
  size_t get_open_count() const { return open_count_; }

 private:
  struct Attempt {
    AttemptRecord record;
    Address source;
    uint64_t nonce;
    FileDescriptor socket;  // closed once the attempt has ended
    std::string response;

    bool is_connected() const { return record.connect_delay_s >= 0; }
    float get_delay_s() const;
  };

  bool open_socket(Attempt& attempt, const Endpoint& service);
  void send_request(Attempt& attempt);
  void receive_response(Attempt& attempt);
  void end_attempt(Attempt& attempt, AttemptOutcome outcome);

  const Population& population_;
  std::string interface_name_;
  std::ostream& output_;
  FileDescriptor poller_;
  std::deque<Attempt> attempts_;  // in order of their timeouts; epoll holds pointers to them
  size_t open_count_ = 0;
};

}  // namespace syntick::lab
