// Follows a change of the interface's MAC address, also while the filter's process does not run.
#pragma once

#include "filter/bpf/state.hpp"

// libbpf ignores the suffix, which lets each header declare the members that it reads.
struct net_device___address {
  const unsigned char* dev_addr;
};
struct xdp_rxq_info___address {
  net_device___address* dev;
};
struct xdp_buff___address {
  xdp_rxq_info___address* rxq;
};

namespace syntick::bpf {

// Adopts the frame's destination if that is the address of the device that received it.
SYNTICK_BPF_FUNCTION int update_mac_address(xdp_md* context) {
  XdpCpuState* cpu = find_cpu_state();
  alignas(4) uint8_t destination[kMacAddressSize];
  if (cpu == nullptr ||
      call_helper<BPF_FUNC_xdp_load_bytes>(context, 0, destination, sizeof(destination)) != 0 ||
      load_mac_address(destination) == cpu->mac_address)
    return 0;
  const auto read_pointer = []<class Pointer>(const Pointer* source) __attribute__((always_inline)) {
    Pointer pointer;
    call_helper<BPF_FUNC_probe_read_kernel>(&pointer, sizeof(pointer), source);
    return pointer;
  };
  const auto* buffer = reinterpret_cast<const xdp_buff___address*>(make_opaque(context));
  const auto* queue = read_pointer(&SYNTICK_READ_KERNEL(buffer->rxq));
  const auto* device = read_pointer(&SYNTICK_READ_KERNEL(queue->dev));
  alignas(4) uint8_t address[kMacAddressSize];
  if (call_helper<BPF_FUNC_probe_read_kernel>(address, sizeof(address),
                                              read_pointer(&SYNTICK_READ_KERNEL(device->dev_addr))) == 0 &&
      load_mac_address(address) == load_mac_address(destination))
    cpu->mac_address = load_mac_address(address);
  return 0;
}

}  // namespace syntick::bpf
