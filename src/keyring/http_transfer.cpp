#include "keyring/http_transfer.hpp"

#include <system_error>
#include <utility>

#include <fmt/core.h>

namespace syntick {

HttpTransfer::HttpTransfer(const std::string& url, const char* protocol, long timeout_ms,
                           size_t max_body_size)
    : max_body_size_(max_body_size) {
  set_option(CURLOPT_URL, url.c_str());
  set_option(CURLOPT_PROTOCOLS_STR, protocol);
  set_option(CURLOPT_PROXY, "");
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_QUICK_EXIT, 1L);  // or a timeout waits for the resolver's thread
  set_option(CURLOPT_TIMEOUT_MS, timeout_ms);
  set_option(CURLOPT_ERRORBUFFER, error_text_);
  set_option(CURLOPT_WRITEFUNCTION, append_body);
  set_option(CURLOPT_WRITEDATA, this);
}

std::string HttpTransfer::take_body(CURLcode result) {
  std::string body = std::exchange(body_, {});
  long status_code = 0;
  long system_error = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status_code);
  curl_easy_getinfo(handle_.get(), CURLINFO_OS_ERRNO, &system_error);
  // libcurl's own texts for these contain durations, so a repeated failure would read as a new one.
  if (result == CURLE_OPERATION_TIMEDOUT) throw std::runtime_error("request timed out");
  if (result == CURLE_COULDNT_CONNECT) {
    throw std::system_error(static_cast<int>(system_error), std::generic_category(), "cannot connect");
  }
  if (result == CURLE_WRITE_ERROR) {
    throw std::runtime_error(fmt::format("the response is larger than {} bytes", max_body_size_));
  }
  if (result != CURLE_OK) {
    throw std::runtime_error(error_text_[0] != '\0' ? error_text_ : curl_easy_strerror(result));
  }
  if (status_code != 200) throw std::runtime_error(fmt::format("HTTP status {}", status_code));
  return body;
}

std::string HttpTransfer::get_header(const char* name) const {
  curl_header* header = nullptr;
  return curl_easy_header(handle_.get(), name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value
                                                                                          : "";
}

size_t HttpTransfer::append_body(char* data, size_t size, size_t count, void* transfer) {
  auto& self = *static_cast<HttpTransfer*>(transfer);
  if (self.body_.size() + size * count > self.max_body_size_) return 0;
  self.body_.append(data, size * count);
  return size * count;
}

}  // namespace syntick
