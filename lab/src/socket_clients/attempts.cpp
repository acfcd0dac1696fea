#include "socket_clients/attempts.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "base/clock.hpp"
#include "base/system_call.hpp"

namespace syntick::lab {
namespace {

// Long enough to tell a late response from none: Linux has repeated the SYN three times or more by then.
constexpr float kAttemptTimeoutS = 8;

bool enable_option(int socket, int option) {
  const int value = 1;
  return setsockopt(socket, IPPROTO_IP, option, &value, sizeof(value)) == 0;
}

bool has_retransmitted(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_total_retrans != 0;
}

}  // namespace

float Attempts::Attempt::get_delay_s() const {
  return static_cast<float>(convert_to_seconds(get_monotonic_ns() - record.scheduled_ns));
}

Attempts::Attempts(const Population& population, std::string interface_name, std::ostream& output)
    : population_(population),
      interface_name_(std::move(interface_name)),
      output_(output),
      poller_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Attempts::start_attempt(int64_t scheduled_ns, Random& random) {
  const Family family = population_.draw_family(random);
  Attempt& attempt = attempts_.emplace_back();
  ++open_count_;
  attempt.record.scheduled_ns = scheduled_ns;
  attempt.record.start_delay_s = attempt.get_delay_s();
  attempt.record.connect_delay_s = -1;
  attempt.source = population_.get_address(population_.draw_address_index(family, random));
  attempt.nonce = random.draw_bits();
  if (!open_socket(attempt, population_.draw_service(family, random))) {
    attempt.record.error_number = static_cast<uint8_t>(errno);
    end_attempt(attempt, AttemptOutcome::kNotStarted);
  }
}

bool Attempts::open_socket(Attempt& attempt, const Endpoint& service) {
  const SocketAddress source({attempt.source, 0});
  const SocketAddress destination(service);
  attempt.socket = FileDescriptor(socket(source.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = attempt.socket.get();
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.ptr = &attempt}};
  // IP_FREEBIND: the source is in a local route, not on an interface. Both options also apply to IPv6.
  return descriptor >= 0 && enable_option(descriptor, IP_FREEBIND) &&
         enable_option(descriptor, IP_BIND_ADDRESS_NO_PORT) &&
         setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, interface_name_.data(),
                    interface_name_.size()) == 0 &&
         bind(descriptor, source.get(), source.get_size()) == 0 &&
         (connect(descriptor, destination.get(), destination.get_size()) == 0 || errno == EINPROGRESS) &&
         epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Attempts::process_events() {
  std::array<epoll_event, 1024> events;
  const int event_count = epoll_wait(poller_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    Attempt& attempt = *static_cast<Attempt*>(event.data.ptr);
    if (!attempt.is_connected()) {
      send_request(attempt);
    } else if ((event.events & ~EPOLLOUT) != 0) {
      receive_response(attempt);
    }
  }
  for (; !attempts_.empty(); attempts_.pop_front()) {
    Attempt& oldest = attempts_.front();
    if (!oldest.socket.is_open()) continue;
    if (oldest.get_delay_s() - oldest.record.start_delay_s < kAttemptTimeoutS) break;
    end_attempt(oldest,
                oldest.is_connected() ? AttemptOutcome::kResponseTimeout : AttemptOutcome::kConnectTimeout);
  }
}

void Attempts::send_request(Attempt& attempt) {
  attempt.record.connect_delay_s = attempt.get_delay_s();
  const std::string request = fmt::format("GET /echo/{:016x} HTTP/1.0\r\n\r\n", attempt.nonce);
  if (send(attempt.socket.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request))
    end_attempt(attempt, AttemptOutcome::kReset);
}

void Attempts::receive_response(Attempt& attempt) {
  std::array<char, 1024> buffer;
  ssize_t size = 0;
  while ((size = recv(attempt.socket.get(), buffer.data(), buffer.size(), 0)) > 0)
    attempt.response.append(buffer.data(), size);
  if (size < 0) {
    if (errno != EAGAIN) end_attempt(attempt, AttemptOutcome::kReset);
    return;
  }
  const bool is_correct = attempt.response.starts_with("HTTP/1.1 200 ") &&
                          attempt.response.ends_with(fmt::format("\r\n\r\n{:016x} {}", attempt.nonce,
                                                                 format_address(attempt.source)));
  end_attempt(attempt, is_correct ? AttemptOutcome::kAnswered : AttemptOutcome::kWrongResponse);
}

void Attempts::end_attempt(Attempt& attempt, AttemptOutcome outcome) {
  attempt.record.end_delay_s = attempt.get_delay_s();
  attempt.record.outcome = outcome;
  attempt.record.has_retransmitted = has_retransmitted(attempt.socket.get());
  --open_count_;
  attempt.socket = FileDescriptor();
  attempt.response = std::string();
  output_.write(reinterpret_cast<const char*>(&attempt.record), sizeof(attempt.record));
}

}  // namespace syntick::lab
