#include "directory/config.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "directory/abi.hpp"
#include "directory/subscriber.hpp"

namespace syntick::directory {

Endpoint parse_peer(std::string_view text, bool is_filter) {
  const bool has_port = text.starts_with('[') ? !text.ends_with(']') : std::ranges::count(text, ':') == 1;
  const bool has_brackets = text.starts_with('[') && text.ends_with(']');
  const Endpoint peer =
      has_port ? parse_endpoint(text)
               : Endpoint{parse_address(has_brackets ? text.substr(1, text.size() - 2) : text), kDefaultPort};
  const uint32_t first_word = ntohl(peer.address.words[peer.address.is_ipv4() ? 3 : 0]);
  // Multicast, and IPv6 link-local.
  const bool is_scoped = peer.address.is_ipv4() ? first_word >> 28 == 0xe
                                                : first_word >> 24 == 0xff || first_word >> 22 == 0x3fa;
  if (peer.port == 0 || is_unspecified(peer.address) || (is_loopback(peer.address) && !is_filter) ||
      is_scoped) {
    throw InputError(fmt::format(
        "\"{}\" cannot be a peer; give a server's own routable address, and optionally a port other than 0",
        text));
  }
  return peer;
}

void declare_reader_options(OptionSet& options, DirectoryConfig& config, const ServiceSet& services,
                            bool is_filter) {
  options
      .add_option("peer", "ADDR[:PORT]",
                  is_filter ? "A server of the fleet, whose sessions pass while forged segments are dropped"
                            : "A server of the fleet, which may be this one; enables session forwarding",
                  [&config, is_filter](const std::string& text) {
                    const Endpoint peer = parse_peer(text, is_filter);
                    if (std::ranges::count(config.peers, peer.address, &Endpoint::address) != 0)
                      throw InputError(fmt::format("{} is listed twice", format_address(peer.address)));
                    if (config.peers.size() == kMaxPeerCount)
                      throw InputError(fmt::format("there are more than {} peers", kMaxPeerCount));
                    config.peers.push_back(peer);
                  })
      .set_repeatable()
      .set_reloadable(config.peers);
  options
      .add_option("directory-size-mib", "N", "Size of the table of all peers' sessions, 80,000 for each MiB",
                  [&config](const std::string& text) {
                    config.size_mib = parse_integer(text, 2, kMaxTableSizeMib);
                    if (!std::has_single_bit(config.size_mib)) {
                      throw InputError(fmt::format("{} is not a power of two; use {}", config.size_mib,
                                                   std::bit_ceil(config.size_mib)));
                    }
                  })
      .default_text = std::to_string(config.size_mib);
  options.add_validator([&config, &services] {
    for (const Endpoint& peer : config.peers) {
      if (!services.contains_address(peer.address) || config.peers.size() == 1) continue;
      throw InputError(
          fmt::format("peer {} is a service's address, which all servers share; name the server's own",
                      format_address(peer.address)));
    }
  });
}

void declare_directory_options(OptionSet& options, DirectoryConfig& config, const ServiceSet& services) {
  declare_reader_options(options, config, services, false);
  options
      .add_integer("owner-timeout-s", "Seconds for which a silent peer keeps its sessions",
                   config.owner_timeout_s, 1, 86'400)
      .set_reloadable(config.owner_timeout_s);
}

}  // namespace syntick::directory
