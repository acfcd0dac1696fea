// Keeps filters out of the path at a Linux router, whatever state their hosts are in. A filter is in the path
// while it announces and has no block. The operator and `syntick watch` each have their own block, a file.
#pragma once

#include <filesystem>

#include "fleet/routes/route_state.hpp"
#include "router/speaker.hpp"

namespace syntick::router {

// Nodes are given by their ends of the BGP sessions. Every change is safe to repeat, and throws unless it has
// taken effect within 2 s.
class Blocks {
 public:
  using Addresses = std::set<std::string>;

  Blocks(std::unique_ptr<Speaker> speaker, std::filesystem::path directory)
      : speaker_(std::move(speaker)), directory_(std::move(directory)) {}

  // By address.
  RouteStates read_states(const Addresses& filters, const Addresses& servers = {}) const;

  // Clears both blocks. If that fails, the filters that were not in the path are removed.
  void insert_filters(const Addresses& filters) const;
  // `block` is kRemoved or kEjected. If that fails, it deletes the kernel's routes to all filters.
  void block_filters(const Addresses& filters, RouteState block) const;
  // Clears only kEjected.
  void restore_filters(const Addresses& filters) const;

 private:
  std::filesystem::path get_block_path(const std::string& address, RouteState block) const;
  std::filesystem::path prepare_block(const std::string& address) const;
  void write_bfd_neighbors(const Addresses& filters) const;
  RouteState get_block(const std::string& address) const;
  void set_block(const Addresses& filters, RouteState block, bool is_set) const;
  void apply_blocks(const Addresses& filters) const;
  void wait_for_states(const Addresses& filters, const std::set<RouteState>& expected_states) const;

  std::unique_ptr<Speaker> speaker_;
  std::filesystem::path directory_;
};

}  // namespace syntick::router
