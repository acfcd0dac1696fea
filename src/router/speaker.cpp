#include "router/speaker.hpp"

#include <sstream>
#include <stdexcept>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "fleet/nodes/shell_command.hpp"

namespace syntick::router {
namespace {

constexpr int64_t kSpeakerTimeoutMs = 2000;

// `text` finds `directory` in $DIRECTORY.
std::string run_client(const std::string& name, const std::string& directory, const std::string& text) {
  return run_shell_command({.description = name,
                            .text = text,
                            .variables = {{"DIRECTORY", directory}},
                            .timeout_ms = kSpeakerTimeoutMs,
                            .captures_output = true,
                            .may_use_terminal = false});
}

class BirdSpeaker final : public Speaker {
 public:
  explicit BirdSpeaker(std::string directory) : directory_(std::move(directory)) {}

  std::set<std::string> list_routed_filters() const override {
    return list_neighbors("table unblocked4 table unblocked6");
  }
  std::set<std::string> list_routed_servers() const override {
    return list_neighbors("table master4 table master6 where net.len = 32 '||' net.len = 128");
  }

  // Its configuration includes the block files.
  void apply_blocks(const std::set<std::string>&, const std::set<std::string>&) const override {
    const std::string output = run_birdc("configure");
    if (output.find("\nReconfigur") == std::string::npos)
      throw std::runtime_error(fmt::format("BIRD refused its configuration: {}", output));
  }

 private:
  // A route is "[PROTOCOL TIME from NEIGHBOR] ... via GATEWAY". It has no "from" if the two are equal.
  std::set<std::string> list_neighbors(std::string_view selection) const {
    const std::string output = run_birdc(fmt::format("show route {}", selection));
    if (output.find("syntax error") != std::string::npos)
      throw std::runtime_error("BIRD lacks the tables of router-bird.conf");
    std::set<std::string> neighbors;
    std::istringstream words(output);
    std::string neighbor;
    for (std::string word; words >> word;) {
      if (word.starts_with('[') && !word.ends_with(']')) {
        neighbor.clear();
      } else if (word == "from" && words >> word) {
        neighbor = word.substr(0, word.find(']'));
      } else if (word == "via" && words >> word) {
        neighbors.insert(neighbor.empty() ? word : neighbor);
      }
    }
    return neighbors;
  }

  std::string run_birdc(std::string_view command) const {
    return run_client("birdc", directory_, fmt::format(R"(birdc -s "$DIRECTORY/bird.ctl" {})", command));
  }

  std::string directory_;
};

class FrrSpeaker final : public Speaker {
 public:
  explicit FrrSpeaker(std::string directory) : directory_(std::move(directory)) {}

  std::set<std::string> list_routed_filters() const override { return list_routed_servers(); }
  std::set<std::string> list_routed_servers() const override {
    std::set<std::string> neighbors;
    for (const nlohmann::json& family : nlohmann::json::parse(run_vtysh("-c 'show bgp summary json'"))) {
      const nlohmann::json peers = family.value("peers", nlohmann::json::object());
      for (const auto& peer : peers.items()) {
        if (peer.value().value("pfxRcd", 0) > 0) neighbors.insert(peer.key());
      }
    }
    return neighbors;
  }

  void apply_blocks(const std::set<std::string>& addresses,
                    const std::set<std::string>& blocked_addresses) const override {
    std::string arguments = "-c configure -c 'router bgp'";
    for (const char* family : {"ipv4", "ipv6"}) {
      arguments += fmt::format(" -c 'address-family {} unicast'", family);
      for (const std::string& address : addresses) {
        arguments += fmt::format(" -c 'neighbor {} route-map {} in'", address,
                                 blocked_addresses.contains(address) ? "BLOCKED" : "FILTERS");
      }
      arguments += " -c exit-address-family";
    }
    run_vtysh(arguments);
  }

 private:
  std::string run_vtysh(std::string_view arguments) const {
    return run_client("vtysh", directory_,
                      fmt::format(R"(vtysh --vty_socket "$DIRECTORY" --daemon bgpd {})", arguments));
  }

  std::string directory_;
};

}  // namespace

std::unique_ptr<Speaker> make_bird_speaker(const std::string& directory) {
  return std::make_unique<BirdSpeaker>(directory);
}

std::unique_ptr<Speaker> make_frr_speaker(const std::string& directory) {
  return std::make_unique<FrrSpeaker>(directory);
}

}  // namespace syntick::router
