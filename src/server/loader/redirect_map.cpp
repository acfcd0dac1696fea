#include "server/loader/redirect_map.hpp"

#include <bpf/bpf.h>

#include <utility>

#include "server/abi/firewall.hpp"

namespace syntick::server {

void RedirectMap::store_redirects(const std::vector<ServiceReport>& services) {
  std::map<uint32_t, Endpoint> redirects;
  for (const ServiceReport& service : services) {
    for (const auto& [port, listener] : service.redirects)
      redirects[make_redirect_key(service.index, port)] = listener;
  }
  if (redirects == redirects_) return;
  const int map = object_.get_map_descriptor(kRedirectMapName);
  for (const auto& [key, listener] : std::exchange(redirects_, redirects)) {
    if (!redirects.contains(key)) bpf_map_delete_elem(map, &key);
  }
  // Linux answers the SYNs of a port that does not fit.
  for (const auto& [key, listener] : redirects) bpf_map_update_elem(map, &key, &listener, BPF_ANY);
}

}  // namespace syntick::server
