#include "node/http_server.hpp"

#include <algorithm>

#include <microhttpd.h>

#include "base/endpoint.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"
#include "node/http_syntax.hpp"

namespace syntick {
namespace {

constexpr unsigned kMaxConnections = 128;
constexpr unsigned kClosingConnectionAllowance = 32;
constexpr unsigned kIdleTimeoutSeconds = 10;
constexpr size_t kRequestMemoryBytes = size_t{16} * 1024;

FileDescriptor open_listener(const Endpoint& endpoint) {
  const SocketAddress address(endpoint);
  const auto check_result = [&](int result) {
    return check_system_call(result, "cannot listen on admin address {}", format_endpoint(endpoint));
  };
  FileDescriptor listener(
      check_result(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)));
  const int enabled = 1;
  check_result(setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)));
  check_result(bind(listener.get(), address.get(), address.get_size()));
  check_result(listen(listener.get(), SOMAXCONN));
  return listener;
}

int get_socket(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

MHD_Result send_response(MHD_Connection* connection, HttpResponse response) {
  MHD_Response* message =
      MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY);
  if (message == nullptr) return MHD_NO;
  MHD_add_response_header(message, MHD_HTTP_HEADER_CONTENT_TYPE, response.content_type);
  MHD_add_response_header(message, MHD_HTTP_HEADER_ALLOW, "GET, HEAD");
  for (const auto& [name, value] : response.headers) MHD_add_response_header(message, name, value.c_str());
  const MHD_Result result = MHD_queue_response(connection, response.status, message);
  MHD_destroy_response(message);
  return result;
}

}  // namespace

struct HttpServer::Callbacks {
  // Called after the headers, then for each part of a body, then once more at the end of the request.
  static MHD_Result handle_request(void* server, MHD_Connection* connection, const char* target,
                                   const char* method, const char* version, const char* /*body*/,
                                   size_t* body_size, void** request_state) {
    try {
      HttpServer& self = *static_cast<HttpServer*>(server);
      size_t& received_size = self.body_sizes_[get_socket(connection)];
      if (std::exchange(*request_state, server) == nullptr) {
        received_size = 0;
        // A response to the first call closes the connection, as an error in the framing requires.
        const std::optional<HttpResponse> error = find_request_error(connection, method, target, version);
        return error ? send_response(connection, *error) : MHD_YES;
      }
      if (*body_size != 0) {
        received_size += std::exchange(*body_size, 0);
        return received_size <= kMaxRequestBodySize ? MHD_YES : MHD_NO;
      }
      return send_response(connection,
                           self.handle_request_({find_target_path(target).value_or(""), connection}));
    } catch (const std::exception& error) {
      return send_response(connection, {MHD_HTTP_INTERNAL_SERVER_ERROR, fmt::format("{}\n", error.what())});
    }
  }

  // A decoded NUL would cut the path short, and a decoded space would look like a malformed request line.
  static size_t decode_escapes(void* /*server*/, MHD_Connection* /*connection*/, char* text) {
    const std::string_view view = text;
    const bool is_safe =
        view.find("%00") == std::string_view::npos && view.find("%20") == std::string_view::npos;
    return is_safe ? MHD_http_unescape(text) : view.size();
  }

  static void track_connection(void* server, MHD_Connection* connection, void** /*socket_state*/,
                               MHD_ConnectionNotificationCode event) {
    std::deque<int>& sockets = static_cast<HttpServer*>(server)->connection_sockets_;
    const int socket = get_socket(connection);
    if (event == MHD_CONNECTION_NOTIFY_CLOSED) {
      std::erase(sockets, socket);
      static_cast<HttpServer*>(server)->body_sizes_.erase(socket);
      return;
    }
    sockets.push_back(socket);
    if (sockets.size() > kMaxConnections) {
      shutdown(sockets.front(), SHUT_RDWR);
      sockets.pop_front();
    }
  }
};

std::optional<std::string_view> HttpRequest::find_query_parameter(const char* name) const {
  const char* value = nullptr;
  size_t size = 0;
  if (MHD_lookup_connection_value_n(connection, MHD_GET_ARGUMENT_KIND, name, std::string_view(name).size(),
                                    &value, &size) == MHD_NO) {
    return std::nullopt;
  }
  return std::string_view(value, size);
}

Endpoint HttpRequest::get_server_endpoint() const { return get_local_endpoint(get_socket(connection)); }

HttpServer::HttpServer(const Endpoint& endpoint, Handler handle_request)
    : handle_request_(std::move(handle_request)) {
  FileDescriptor listener = open_listener(endpoint);
  endpoint_ = get_local_endpoint(listener.get());
  daemon_ = MHD_start_daemon(MHD_USE_EPOLL, 0, nullptr, nullptr, &Callbacks::handle_request, this,        //
                             MHD_OPTION_LISTEN_SOCKET, listener.release(),                                //
                             MHD_OPTION_NOTIFY_CONNECTION, &Callbacks::track_connection, this,            //
                             MHD_OPTION_UNESCAPE_CALLBACK, &Callbacks::decode_escapes, this,              //
                             MHD_OPTION_CONNECTION_LIMIT, kMaxConnections + kClosingConnectionAllowance,  //
                             MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,                          //
                             MHD_OPTION_CONNECTION_MEMORY_LIMIT, kRequestMemoryBytes, MHD_OPTION_END);
  if (daemon_ == nullptr) {
    throw std::runtime_error(fmt::format("cannot start the HTTP server on {}", format_endpoint(endpoint_)));
  }
}

HttpServer::~HttpServer() { MHD_stop_daemon(daemon_); }

int HttpServer::get_descriptor() const {
  return MHD_get_daemon_info(daemon_, MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd;
}

int64_t HttpServer::get_timeout_ms(int64_t maximum_ms) const {
  MHD_UNSIGNED_LONG_LONG timeout_ms = 0;
  if (MHD_get_timeout(daemon_, &timeout_ms) == MHD_NO) return maximum_ms;
  return std::min(static_cast<int64_t>(timeout_ms), maximum_ms);
}

void HttpServer::serve_requests() { MHD_run(daemon_); }

}  // namespace syntick
