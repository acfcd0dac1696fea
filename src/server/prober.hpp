// Sends keepalive probes on Linux connections that may be abandoned.
#pragma once

#include <vector>

#include "server/reply_sender.hpp"

namespace syntick::kernel {

class Prober {
 public:
  explicit Prober(uint32_t interface_index);

  // `flow` is incoming, and `header` is that of one of its frames.
  void add_connection(const Flow& flow, const EthernetHeader& header, const SocketSnapshot& socket);
  // Does nothing unless `flow` was recently added.
  void send_probe(const Flow& flow);

 private:
  struct Connection {
    Flow flow;
    EthernetHeader header;
    SocketSnapshot socket;
  };

  ReplySender sender_;
  std::vector<Connection> connections_;  // a ring, searched linearly because probes are rare
  size_t next_index_ = 0;
};

}  // namespace syntick::kernel
