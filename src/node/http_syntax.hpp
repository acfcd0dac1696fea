// The rules of RFC 9112 that libmicrohttpd leaves to its caller.
#pragma once

#include <optional>
#include <string_view>

#include "node/http_server.hpp"

namespace syntick {

// A longer body is refused; a shorter one is read and ignored.
inline constexpr size_t kMaxRequestBodySize = size_t{64} * 1024;

// The path of an origin-form or absolute-form request target.
std::optional<std::string_view> find_target_path(std::string_view target);

// The error response, unless the request line and the header section are those of a valid GET or HEAD.
std::optional<HttpResponse> find_request_error(MHD_Connection* connection, std::string_view method,
                                               std::string_view target, std::string_view version);

}  // namespace syntick
