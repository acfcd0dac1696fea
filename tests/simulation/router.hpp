// A model of a router that keeps flows on their servers, which a fleet without `peer` needs.
#pragma once

#include <deque>

#include "fleet/routes/route_state.hpp"
#include "simulation/node.hpp"

namespace syntick::simulation {

class Router {
 public:
  // `nodes` holds the filters, then the servers.
  Router(Context& context, std::deque<Node>& nodes);

  // Null if no filter is in the path.
  Node* select_filter(const Flow& flow) const;
  Node& select_server(const Flow& flow);
  // The true time at which the flow's bucket last got another server, or -1.
  int64_t get_move_time_ms(const Flow& flow) const { return buckets_[get_bucket_index(flow)].move_time_ms; }

  void withdraw_server(const Node& server);

  // The commands of `syntick router`.
  void insert_filter(Node& filter) { update_filter(filter, {.is_announced = true}); }
  void remove_filter(Node& filter);
  void set_ejected(Node& filter, bool is_ejected);
  // As BFD does.
  void withdraw_filter(Node& filter);
  RouteState get_state(const Node& filter) const;
  size_t count_filters_in_path() const { return filters_in_path_.size(); }

 private:
  struct Bucket {
    Node* server;
    int64_t use_time_ms = 0;
    int64_t move_time_ms = -1;
  };
  struct FilterRoute {
    bool is_announced = false;
    bool is_removed = false;
    bool is_ejected = false;
  };
  struct ServerRoute {
    Node* server;
    bool is_announced = true;
    int64_t service_time_ms = 0;  // when it last had a listener
  };

  size_t get_bucket_index(const Flow& flow) const;
  void update_filter(Node& filter, FilterRoute route);
  void update_server(ServerRoute& route);
  void announce_server(Node& server);

  Context& context_;
  std::vector<Bucket> buckets_;
  std::vector<ServerRoute> server_routes_;
  std::map<const Node*, FilterRoute> filter_routes_;  // never iterated, since addresses differ between runs
  std::vector<Node*> filters_in_path_;
};

}  // namespace syntick::simulation
