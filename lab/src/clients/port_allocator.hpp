#pragma once

#include <optional>
#include <vector>

#include "clients/queue_pool.hpp"
#include "model/population.hpp"

namespace syntick::lab {

// Gives out the least recently used free port of each address: first the unused ones in ascending order.
class PortAllocator {
 public:
  explicit PortAllocator(uint32_t address_count, size_t expected_release_count = 0)
      : addresses_(address_count), released_ports_(expected_release_count) {}

  bool has_free_port(uint32_t address_index) const {
    const AddressPorts& ports = addresses_[address_index];
    return ports.used_count < kClientPortCount || !ports.released.is_empty();
  }

  // Requires has_free_port().
  uint16_t allocate_port(uint32_t address_index) {
    AddressPorts& ports = addresses_[address_index];
    if (ports.used_count < kClientPortCount)
      return static_cast<uint16_t>(kFirstClientPort + ports.used_count++);
    return released_ports_.pop_front(ports.released);
  }

  void release_port(uint32_t address_index, uint16_t port) {
    released_ports_.push_back(addresses_[address_index].released, port);
  }

 private:
  struct AddressPorts {
    uint32_t used_count = 0;
    PooledQueue released;
  };

  HugePageVector<AddressPorts> addresses_;
  QueuePool<uint16_t> released_ports_;
};

}  // namespace syntick::lab
