#include "directory/tls_stream.hpp"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <system_error>

#include "directory/messages.hpp"
#include "keyring/derive.hpp"

namespace syntick::directory {

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1) {
    throw std::runtime_error("OpenSSL failed to set up TLS 1.3 for the session directory");
  }
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);
  // The identity of a key is its fingerprint. OpenSSL's buffers have room for 256 bytes or more.
  SSL_CTX_set_psk_client_callback(
      context, [](SSL* connection, const char*, char* identity, unsigned, unsigned char* secret, unsigned) {
        const auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(connection));
        *fmt::format_to(identity, "{}", format_fingerprint(*stream.fingerprint_)) = 0;
        return stream.copy_secret(secret);
      });
  SSL_CTX_set_psk_server_callback(context,
                                  [](SSL* connection, const char* identity, unsigned char* secret, unsigned) {
                                    auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(connection));
                                    for (const FeedKey& key : stream.context_.keys_) {
                                      if (format_fingerprint(key.fingerprint) != identity) continue;
                                      stream.fingerprint_ = key.fingerprint;
                                      return stream.copy_secret(secret);
                                    }
                                    return 0U;
                                  });
}

void TlsContext::set_keys(std::span<const BaseKey> keys) {
  keys_.clear();
  for (const BaseKey& key : keys) keys_.push_back({derive_fingerprint(key), derive_feed_key(key)});
}

const FeedKey* TlsContext::find_key(Fingerprint fingerprint) const {
  const auto key = std::ranges::find(keys_, fingerprint, &FeedKey::fingerprint);
  return key == keys_.end() ? nullptr : &*key;
}

TlsStream::TlsStream(const TlsContext& context, FileDescriptor socket, std::optional<Fingerprint> offered_key)
    : context_(context),
      socket_(std::move(socket)),
      fingerprint_(offered_key),
      connection_(nullptr, SSL_free) {}

// Not in the constructor, because most attempts at a missing peer end before their handshake.
void TlsStream::create_connection() {
  connection_.reset(SSL_new(context_.context_.get()));
  if (!connection_ || SSL_set_fd(connection_.get(), socket_.get()) != 1)
    throw FeedError("OpenSSL failed to create a connection");
  SSL_set_app_data(connection_.get(), this);
  if (fingerprint_) {
    SSL_set_verify(connection_.get(), SSL_VERIFY_PEER, nullptr);  // no certificate is trusted
    SSL_set_connect_state(connection_.get());
  } else {
    SSL_set_accept_state(connection_.get());
  }
}

bool TlsStream::continue_handshake() {
  if (!connection_) create_connection();
  if (SSL_is_init_finished(connection_.get()) != 0) return true;
  ERR_clear_error();
  if (const int result = SSL_do_handshake(connection_.get()); result != 1) {
    require_progress(result);
    return false;
  }
  if (SSL_session_reused(connection_.get()) == 0)
    throw FeedError("the TLS handshake used no key of the keyring");
  return true;
}

size_t TlsStream::read_bytes(std::span<uint8_t> buffer) {
  size_t size = 0;
  ERR_clear_error();
  if (SSL_read_ex(connection_.get(), buffer.data(), buffer.size(), &size) != 1) require_progress(0);
  return size;
}

size_t TlsStream::write_bytes(std::span<const uint8_t> bytes) {
  size_t size = 0;
  ERR_clear_error();
  if (SSL_write_ex(connection_.get(), bytes.data(), bytes.size(), &size) != 1) require_progress(0);
  return size;
}

unsigned TlsStream::copy_secret(unsigned char* output) const {
  const FeedKey* key = context_.find_key(*fingerprint_);
  return key == nullptr ? 0 : std::ranges::copy(key->secret, output).out - output;
}

// Returns only if the operation that gave `result` waits for the socket.
void TlsStream::require_progress(int result) const {
  const int system_error = errno;
  const int error = SSL_get_error(connection_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return;
  if (error == SSL_ERROR_SYSCALL && system_error != 0)
    throw FeedError(std::generic_category().message(system_error));
  if (error != SSL_ERROR_SSL) throw FeedError("the peer closed the connection");
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  throw FeedError(fmt::format("TLS failed ({}); check that both nodes have the same keyring",
                              reason == nullptr ? "unknown reason" : reason));
}

}  // namespace syntick::directory
