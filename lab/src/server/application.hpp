// The applications that a simulated server can run.
#pragma once

#include <string_view>

#include "model/game_protocol.hpp"
#include "tcp/connection.hpp"

namespace syntick::lab {

enum class ApplicationKind : uint8_t {
  kEcho,
  kEchoOnce,  // closes after its first echo, so that the server enters TIME_WAIT
  kGreeting,  // sends kGreeting first, then echoes
  kGame,      // model/game_protocol.hpp
};

inline constexpr std::string_view kGreeting = "220 syntick ready\r\n";

// The application state of one connection. Every application closes when its peer does.
class Application {
 public:
  static void start(ApplicationKind kind, TcpConnection& connection);
  void receive_bytes(ApplicationKind kind, std::span<const uint8_t> bytes, TcpConnection& connection);

 private:
  GameRequestParser parser_;
};

}  // namespace syntick::lab
