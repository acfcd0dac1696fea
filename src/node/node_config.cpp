#include "node/node_config.hpp"

#include "base/endpoint.hpp"

namespace syntick {
namespace {

constexpr const char* kDefaultKeyringPath = "/run/syntick/keyring.toml";
constexpr const char* kDefaultAdminEndpoint = "127.0.0.1:9765";
constexpr int64_t kMaxWorkerCount = 256;

void declare_keyring_options(OptionSet& options, KeyringSourceOptions& source) {
  source.location = kDefaultKeyringPath;
  options.add_string("keyring", "SOURCE", "Keyring file or https:// URL, reread every second",
                     source.location);
  options.add_string("keyring-ca", "FILE", "CA certificates of an HTTPS source (default: the system's)",
                     source.ca_file);
  options.add_string("keyring-certificate", "FILE", "Client certificate for an HTTPS source",
                     source.certificate_file);
  options.add_string("keyring-private-key", "FILE", "Its private key (default: in the certificate file)",
                     source.private_key_file);
  options.add_string("keyring-token-file", "FILE", "Bearer token for an HTTPS source", source.token_file);
  options.add_validator([&source] { open_keyring_source(source); });
}

}  // namespace

void declare_node_options(OptionSet& options, NodeConfig& config) {
  config.admin_listen = parse_endpoint(kDefaultAdminEndpoint);

  declare_keyring_options(options, config.keyring);
  options
      .add_option("service", "ADDR:PORT",
                  "Protected address and port, or ADDR:FIRST-LAST; IPv6 is [ADDR]:PORT",
                  [&config](const std::string& text) { add_service(config.services, text); })
      .set_required()
      .set_repeatable()
      .set_reloadable(config.services);
  config.reload_options = [&options, &config](const ReloadHandler& apply) {
    const ServiceSet previous = config.services;
    return options.reload_file([&] {
      config.services = make_service_set(list_services(config.services), &previous);
      apply(config.services);
    });
  };
  options.add_endpoint("admin-listen", "Address of /ready, /status and /metrics", config.admin_listen);
  options.add_integer("workers", "Number of packet worker threads", config.worker_count, 1, kMaxWorkerCount);
}

}  // namespace syntick
