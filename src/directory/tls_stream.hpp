// TLS 1.3 over a nonblocking socket, authenticated in both directions by a key from the keyring. Each
// handshake has fresh random values, so a recorded stream fails it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"
#include "keyring/keyring.hpp"

struct ssl_ctx_st;
struct ssl_st;

namespace syntick::directory {

struct FeedKey {
  Fingerprint fingerprint;
  Secret secret;
};

class TlsContext {
 public:
  TlsContext();

  // The active key comes first.
  void set_keys(std::span<const BaseKey> keys);
  const std::vector<FeedKey>& get_keys() const { return keys_; }
  // Null if the keyring does not have it.
  const FeedKey* find_key(Fingerprint fingerprint) const;

 private:
  friend class TlsStream;

  std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
  std::vector<FeedKey> keys_;
};

// Its methods throw FeedError, after which the stream must be destroyed.
class TlsStream {
 public:
  // With `offered_key` it is the client. A server accepts any key of `context`, which must outlive it.
  TlsStream(const TlsContext& context, FileDescriptor socket, std::optional<Fingerprint> offered_key);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // True once the handshake is complete.
  bool continue_handshake();
  // Only after that. Both return the number of bytes, which is 0 if the socket would block. A write that
  // returned 0 must be repeated with the same bytes.
  size_t read_bytes(std::span<uint8_t> buffer);
  size_t write_bytes(std::span<const uint8_t> bytes);

  int get_socket() const { return socket_.get(); }
  // True if the stream uses a key that the keyring no longer has.
  bool has_retired_key() const { return fingerprint_ && context_.find_key(*fingerprint_) == nullptr; }

 private:
  friend class TlsContext;

  void create_connection();
  unsigned copy_secret(unsigned char* output) const;
  void require_progress(int result) const;

  const TlsContext& context_;
  FileDescriptor socket_;
  std::optional<Fingerprint> fingerprint_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> connection_;
};

}  // namespace syntick::directory
