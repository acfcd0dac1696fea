// One bounded HTTP GET on libcurl, for the HTTPS keyring source and the status client.
#pragma once

#include <curl/curl.h>

#include <memory>
#include <stdexcept>
#include <string>

namespace syntick {

// Follows no redirect and uses no proxy. A repeated transfer may reuse the previous one's connection.
class HttpTransfer {
 public:
  // `protocol` is "http" or "https".
  HttpTransfer(const std::string& url, const char* protocol, long timeout_ms, size_t max_body_size);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;

  template <class Value>
  void set_option(CURLoption option, Value value) {
    if (const CURLcode code = curl_easy_setopt(handle_.get(), option, value); code != CURLE_OK) {
      throw std::runtime_error(std::string("cannot configure libcurl: ") + curl_easy_strerror(code));
    }
  }
  CURL* get_handle() const { return handle_.get(); }

  // Call once the transfer has ended with `result`. Throws unless the response has status 200.
  std::string take_body(CURLcode result);
  // Empty if the response has no such header.
  std::string get_header(const char* name) const;

 private:
  static size_t append_body(char* data, size_t size, size_t count, void* transfer);

  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
  size_t max_body_size_;
  std::string body_;
  char error_text_[CURL_ERROR_SIZE]{};
};

}  // namespace syntick
