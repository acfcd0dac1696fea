// The members that the programs read from the kernel's structures. libbpf relocates them by name, so their
// order is free. The programs test for those that depend on the kernel's version or configuration.
#pragma once

#include "bpf/helpers.hpp"
#include "bpf/kernel_access.hpp"

struct list_head {
  list_head* next;
};
struct hlist_head {
  struct hlist_node* first;
};
struct task_struct {
  int softirq_disable_cnt;  // only with PREEMPT_RT
};

// Namespaces, devices and packets.
struct nf_hook_ops {
  void* priv;
  uint8_t pf;  // a bit field with the HookType follows it
  int priority;
};
struct nf_hook_entries {
  uint16_t num_hook_entries;
};
struct net {
  struct {
    uint8_t sysctl_tcp_sack, sysctl_tcp_synack_retries;
  } ipv4;
  struct {
    nf_hook_entries *hooks_ipv4[5], *hooks_ipv6[5], *hooks_bridge[5];
  } nf;
  struct {
    uint32_t base_seq;  // older kernels keep it out of reach
    uint8_t gencursor;
  } nft;
};
struct possible_net {
  struct net* net;
};
struct rtnl_link_ops {
  const char* kind;
};
struct net_device {
  int ifindex;
  possible_net nd_net;
  nf_hook_entries* nf_hooks_ingress;
  const struct rtnl_link_ops* rtnl_link_ops;
  struct {
    list_head lower;
  } adj_list;
};
struct dst_entry {
  net_device* dev;
};
struct netdev_adjacent {
  net_device* dev;
  list_head list;
};
struct sk_buff {
  unsigned long _nfct, _skb_refdst;
  net_device* dev;
  struct sock* sk;
  uint32_t skb_iif, len, mark, hash;
  uint16_t tc_index;
  uint8_t active_extensions;
  uint8_t encapsulation : 1;
};
struct xdp_rxq_info {
  net_device* dev;
};
struct xdp_buff {
  xdp_rxq_info* rxq;
};
struct bpf_nf_ctx {
  sk_buff* skb;
};

// Sockets.
struct hlist_node {
  hlist_node** pprev;
};
struct tcp_md5sig_info {};
struct tcp_ao_info {};
struct xfrm_policy {};
struct sock_common {
  possible_net skc_net;
  struct sock* skc_listener;
  uint32_t skc_rcv_saddr;  // also for IPv6, 0 only with a wildcard address
  uint32_t skc_tw_rcv_nxt, skc_tw_snd_nxt;
  int skc_bound_dev_if;
  uint16_t skc_num, skc_dport, skc_family;
  uint8_t skc_state;
};
struct sock_reuseport {
  uint16_t num_socks;
  struct bpf_prog* prog;
  struct sock* socks[];
};
struct sock {
  sock_common __sk_common;  // NOLINT(bugprone-reserved-identifier)
  sock_reuseport* sk_reuseport_cb;
  dst_entry* sk_dst_cache;
  xfrm_policy* sk_policy[2];
  uint32_t sk_ack_backlog, sk_max_ack_backlog, sk_mark;
  uint16_t sk_type;
};
struct inet_connection_sock {
  struct {
    struct {
      int counter;
    } qlen, young;
    uint8_t rskq_defer_accept;
  } icsk_accept_queue;
  uint8_t icsk_syn_retries;
};
struct request_sock {
  uint16_t mss;
  uint8_t num_timeout : 7;
  struct {
    hlist_node entry;
  } rsk_timer;
};
struct inet_request_sock {
  uint32_t ir_mark;
  uint16_t acked : 1;
};
struct tcp_request_sock {
  uint32_t snt_isn, rcv_isn, rcv_nxt, last_oow_ack_time;
  bool tfo_listener;
};
struct tcp_sock {
  inet_connection_sock inet_conn;
  uint32_t rcv_nxt, rcv_wnd, snd_una, write_seq, max_window;
  uint64_t bytes_received, bytes_acked;
  request_sock* fastopen_rsk;
  tcp_md5sig_info* md5sig_info;
  tcp_ao_info* ao_info;
  bool is_mptcp;
  uint8_t save_syn : 2;
};

// Conntrack.
union nf_inet_addr {
  uint32_t all[4];
};
struct nf_conntrack_tuple {
  struct {
    nf_inet_addr u3;
    union {
      uint16_t all;
    } u;
    uint16_t l3num;    // only in `src`
    uint8_t protonum;  // only in `dst`
  } src, dst;
};
struct nf_conntrack_tuple_hash {
  nf_conntrack_tuple tuple;
};
struct nf_conn {
  nf_conntrack_tuple_hash tuplehash[2];
  struct {
    uint16_t id;
  } zone;
  unsigned long status;
  uint32_t mark;
  union {
    struct {
      struct {
        uint32_t td_end;
      } seen[2];
      uint8_t state;
    } tcp;
  } proto;
};
