// A read-only HTTP server that runs in its caller's event loop.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "packet/address.hpp"

struct MHD_Connection;
struct MHD_Daemon;

namespace syntick {

struct HttpRequest {
  std::string_view path;
  MHD_Connection* connection;

  std::optional<std::string_view> find_query_parameter(const char* name) const;
  Endpoint get_server_endpoint() const;
};

struct HttpResponse {
  unsigned status;
  std::string body;
  const char* content_type = "text/plain; charset=utf-8";
  std::vector<std::pair<const char*, std::string>> headers{};
};

// Serves GET and HEAD. Memory and connections are bounded, and a new connection displaces the oldest, so
// that slow clients cannot lock out a health check.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  HttpServer(const Endpoint& endpoint, Handler handle_request);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  const Endpoint& get_endpoint() const { return endpoint_; }

  // Call serve_requests when this descriptor is readable, and at the latest after get_timeout_ms.
  int get_descriptor() const;
  int64_t get_timeout_ms(int64_t maximum_ms) const;
  void serve_requests();

 private:
  struct Callbacks;

  Handler handle_request_;
  Endpoint endpoint_{};
  std::deque<int> connection_sockets_;  // oldest first
  std::map<int, size_t> body_sizes_;    // of the current request, by socket
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace syntick
