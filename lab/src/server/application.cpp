#include "server/application.hpp"

#include <array>

namespace syntick::lab {
namespace {

void write_response(const GameResponse& response, TcpConnection& connection) {
  std::array<uint8_t, 4096> buffer;
  for (uint32_t offset = 0; offset < response.size; offset += buffer.size()) {
    const std::span chunk(buffer.data(), std::min<size_t>(buffer.size(), response.size - offset));
    write_stream_bytes(response.digest, offset, chunk);
    connection.write(chunk);
  }
}

}  // namespace

void Application::start(ApplicationKind kind, TcpConnection& connection) {
  if (kind != ApplicationKind::kGreeting) return;
  connection.write({reinterpret_cast<const uint8_t*>(kGreeting.data()), kGreeting.size()});
}

void Application::receive_bytes(ApplicationKind kind, std::span<const uint8_t> bytes,
                                TcpConnection& connection) {
  if (kind != ApplicationKind::kGame) {
    connection.write(bytes);
    if (kind == ApplicationKind::kEchoOnce) connection.close();
    return;
  }
  while (!bytes.empty()) {
    if (const auto response = parser_.parse_request(bytes)) write_response(*response, connection);
  }
  if (parser_.has_failed()) connection.close();
}

}  // namespace syntick::lab
