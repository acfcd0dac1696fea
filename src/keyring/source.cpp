#include "keyring/source.hpp"

#include <unistd.h>

#include <algorithm>
#include <cctype>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/errors.hpp"
#include "base/file.hpp"
#include "base/system_call.hpp"
#include "base/text.hpp"
#include "keyring/file.hpp"
#include "keyring/http_transfer.hpp"
#include "keyring/wipe.hpp"

namespace syntick {
namespace {

constexpr long kHttpsTimeoutMs = 5000;
constexpr size_t kMaxTokenSize = 8192;

class FileSource final : public KeyringSource {
 public:
  explicit FileSource(std::string path) : path_(std::move(path)) {}

  Keyring read_keyring(const std::stop_token& /*stop_token*/) override { return read_keyring_file(path_); }

 private:
  std::string path_;
};

std::string read_token(const std::string& path) {
  std::string token(trim_whitespace(read_file(path, kMaxTokenSize)));
  const auto is_visible = [](unsigned char character) { return std::isgraph(character) != 0; };
  if (token.empty() || !std::ranges::all_of(token, is_visible)) {
    throw InputError(fmt::format("{}: expected one token of printable ASCII characters", path));
  }
  return token;
}

class HttpsSource final : public KeyringSource {
 public:
  explicit HttpsSource(KeyringSourceOptions options) : options_(std::move(options)) { open_transfer(); }

  Keyring read_keyring(const std::stop_token& stop_token) override {
    const absl::Cleanup wipe_text = wipe_stack;
    warn_if_exposed(options_.private_key_file.empty() ? options_.certificate_file
                                                      : options_.private_key_file);
    if (!options_.token_file.empty()) {
      warn_if_exposed(options_.token_file);
      transfer_->set_option(CURLOPT_XOAUTH2_BEARER, read_token(options_.token_file).c_str());
    }
    transfer_->set_option(CURLOPT_XFERINFODATA, &stop_token);
    return parse_keyring(download_text(), options_.location);
  }

 private:
  static int check_stop_token(void* stop_token, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    return static_cast<const std::stop_token*>(stop_token)->stop_requested() ? 1 : 0;
  }

  // Closes the previous transfer's connection.
  void open_transfer() {
    transfer_ = std::make_unique<HttpTransfer>(options_.location, "https", kHttpsTimeoutMs, kMaxKeyringSize);
    transfer_->set_option(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
    transfer_->set_option(CURLOPT_XFERINFOFUNCTION, check_stop_token);
    transfer_->set_option(CURLOPT_NOPROGRESS, 0L);
    if (!options_.ca_file.empty()) {
      transfer_->set_option(CURLOPT_CAINFO, options_.ca_file.c_str());
      transfer_->set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
      transfer_->set_option(CURLOPT_CA_CACHE_TIMEOUT, 0L);
    }
    if (!options_.certificate_file.empty())
      transfer_->set_option(CURLOPT_SSLCERT, options_.certificate_file.c_str());
    if (!options_.private_key_file.empty())
      transfer_->set_option(CURLOPT_SSLKEY, options_.private_key_file.c_str());
    if (!options_.token_file.empty()) transfer_->set_option(CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
  }

  // libcurl's message for an unreadable file lacks the errno.
  void check_tls_files() const {
    for (const std::string& path : {options_.ca_file, options_.certificate_file, options_.private_key_file}) {
      if (!path.empty()) check_system_call(access(path.c_str(), R_OK), "cannot open {}", path);
    }
  }

  std::string download_text() {
    try {
      return transfer_->take_body(curl_easy_perform(transfer_->get_handle()));
    } catch (const std::runtime_error& error) {
      open_transfer();  // the connection may be dead, or have an old certificate
      check_tls_files();
      throw std::runtime_error(fmt::format("cannot read {}: {}", options_.location, error.what()));
    }
  }

  KeyringSourceOptions options_;
  std::unique_ptr<HttpTransfer> transfer_;
};

// The URL appears in logs and status, so neither it nor these messages may hold a credential.
void check_https_options(const KeyringSourceOptions& options) {
  if (options.location.find_first_of("@?") != std::string::npos) {
    throw InputError("--keyring: the URL must have no user name or query; use --keyring-token-file");
  }
  if (options.certificate_file.empty() && options.token_file.empty()) {
    throw InputError("--keyring: an HTTPS source needs --keyring-certificate or --keyring-token-file");
  }
  if (options.certificate_file.empty() && !options.private_key_file.empty()) {
    throw InputError("--keyring-private-key needs --keyring-certificate");
  }
}

}  // namespace

std::unique_ptr<KeyringSource> open_keyring_source(const KeyringSourceOptions& options) {
  if (options.location.starts_with("https://")) {
    check_https_options(options);
    return std::make_unique<HttpsSource>(options);
  }
  if (options.location.empty() || options.location.find("://") != std::string::npos) {
    throw InputError("--keyring: expected a file path or an https:// URL");
  }
  if (!(options.ca_file + options.certificate_file + options.private_key_file + options.token_file).empty()) {
    throw InputError(fmt::format(
        "--keyring {} is a file; remove the --keyring-* options, which are for HTTPS", options.location));
  }
  return std::make_unique<FileSource>(options.location);
}

}  // namespace syntick
