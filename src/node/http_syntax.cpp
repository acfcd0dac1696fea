#include "node/http_syntax.hpp"

#include <algorithm>
#include <cstdlib>
#include <map>

#include <microhttpd.h>

#include "base/text.hpp"

namespace syntick {
namespace {

constexpr std::string_view kTokenPunctuation = "!#$%&'*+-.^_`|~";
constexpr std::string_view kHostPunctuation = "-._~!$&'()*+,;=%:[]";
constexpr std::string_view kOtherMethods[] = {"POST",    "PUT",   "DELETE", "CONNECT",
                                              "OPTIONS", "TRACE", "PATCH"};

// Names and values in lower case.
using HeaderFields = std::multimap<std::string, std::string>;

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) character = static_cast<char>(std::tolower(static_cast<uint8_t>(character)));
  return result;
}

bool is_alphanumeric_or(std::string_view punctuation, std::string_view text) {
  return std::ranges::all_of(text, [=](char character) {
    return std::isalnum(static_cast<uint8_t>(character)) != 0 ||
           punctuation.find(character) != std::string_view::npos;
  });
}

bool is_token(std::string_view text) { return !text.empty() && is_alphanumeric_or(kTokenPunctuation, text); }

HeaderFields read_header_fields(MHD_Connection* connection) {
  HeaderFields fields;
  const auto add_field = [](void* output, MHD_ValueKind, const char* name, const char* value) {
    static_cast<HeaderFields*>(output)->emplace(to_lower_case(name), to_lower_case(trim_whitespace(value)));
    return MHD_YES;
  };
  MHD_get_connection_values(connection, MHD_HEADER_KIND, add_field, &fields);
  return fields;
}

// Returns null for a valid header section.
const char* find_header_problem(const HeaderFields& fields, bool is_http_1_0) {
  for (const auto& [name, value] : fields) {
    if (!is_token(name) || value.find('\r') != std::string::npos) return "malformed header field";
    if (name == "host" && !is_alphanumeric_or(kHostPunctuation, value)) return "malformed Host header";
    if (name == "content-length" && value != fields.lower_bound(name)->second)
      return "the Content-Length headers differ";
    if (name == "transfer-encoding" && (is_http_1_0 || fields.contains("content-length")))
      return "Transfer-Encoding needs HTTP/1.1 and no Content-Length";
  }
  if (fields.count("host") > 1 || (!fields.contains("host") && !is_http_1_0))
    return "expected one Host header";
  const auto [first, end] = fields.equal_range("transfer-encoding");
  if (first != end && !std::prev(end)->second.ends_with("chunked"))
    return "the last transfer coding must be chunked";
  return nullptr;
}

}  // namespace

std::optional<std::string_view> find_target_path(std::string_view target) {
  if (target.find(' ') != std::string_view::npos) return std::nullopt;
  if (target.starts_with('/')) return target;
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (to_lower_case(target.substr(0, scheme.size())) != scheme) continue;
    const size_t slash = std::min(target.find('/', scheme.size()), target.size());
    if (slash > scheme.size()) return target.substr(slash);
  }
  return std::nullopt;
}

std::optional<HttpResponse> find_request_error(MHD_Connection* connection, std::string_view method,
                                               std::string_view target, std::string_view version) {
  const auto make_error = [](unsigned status, const char* message) {
    return HttpResponse{status, std::string(message) + '\n'};
  };
  const HeaderFields fields = read_header_fields(connection);
  if (!is_token(method)) return make_error(MHD_HTTP_BAD_REQUEST, "malformed method");
  if (const char* problem = find_header_problem(fields, version == MHD_HTTP_VERSION_1_0))
    return make_error(MHD_HTTP_BAD_REQUEST, problem);
  if (method != MHD_HTTP_METHOD_GET && method != MHD_HTTP_METHOD_HEAD) {
    const bool is_known = std::ranges::count(kOtherMethods, method) != 0;
    return make_error(is_known ? MHD_HTTP_METHOD_NOT_ALLOWED : MHD_HTTP_NOT_IMPLEMENTED,
                      "only GET and HEAD are served");
  }
  if (!find_target_path(target)) return make_error(MHD_HTTP_BAD_REQUEST, "malformed request target");
  for (const auto& [name, value] : fields) {
    if (name == "transfer-encoding" && (value != "chunked" || fields.count(name) > 1))
      return make_error(MHD_HTTP_NOT_IMPLEMENTED, "only the chunked transfer coding is supported");
    if (name == "content-length" && std::strtoull(value.c_str(), nullptr, 10) > kMaxRequestBodySize)
      return make_error(MHD_HTTP_CONTENT_TOO_LARGE, "the request body is too large; none is needed");
  }
  return std::nullopt;
}

}  // namespace syntick
